"""Nights that a plot starts for itself, and the count of how much of the farm they get."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from chaos import material
from chaos.client import Client
from chaos.history import ENDLESS, NightMeasured
from chaos.stage import Stage

_NIGHTS_IN_A_ROW = 8
_PATIENCE_S = 60
_LOOKING_S = 12


def run_nights_in_a_row(stage: Stage) -> None:
    """After several nights have ended, the next must get as many workers as the first did."""
    for _ in range(_NIGHTS_IN_A_ROW):
        with running_nights(stage, 1):
            stage.wait(1, 2)
    stage.note("nights-in-a-row", [])
    with running_nights(stage, 1) as nights:
        count_campaigns(stage, nights, len(stage.lab.workers))


@contextmanager
def running_nights(stage: Stage, count: int, chance: int = 0) -> Iterator[list[str]]:
    """Keeps this many nights going until the block ends. Their bug strikes by that chance."""
    with stage.load.guest("owl") as client:
        nights = [job for _ in range(count) for job in _start(stage, client, chance)]
        yield nights
        for night in nights:
            # If this fails for good, the audit cancels the night.
            deadline_s = time.monotonic() + _PATIENCE_S
            while not client.cancel(night).call.is_ok and time.monotonic() < deadline_s:
                time.sleep(1)


def count_campaigns(stage: Stage, nights: list[str], workers: int) -> None:
    """Records how near each night comes to a shift for each of its workers, at best."""
    looks: dict[str, list[NightMeasured]] = {night: [] for night in nights}
    deadline_s = time.monotonic() + _LOOKING_S
    with stage.load.guest("counter") as client:
        while time.monotonic() < deadline_s:
            rivals = [each for each in client.list_newest("night").statuses if each.is_open]
            for night in nights if rivals else ():
                if (count := client.shifts_of(night)) is not None:
                    due = workers // len(rivals)
                    looks[night].append(NightMeasured(night, time.time(), count, due))
            time.sleep(1)
    for each in filter(None, looks.values()):
        stage.recorder.add(max(each, key=lambda look: look.campaigns - look.due))


def _start(stage: Stage, client: Client, chance: int) -> tuple[str, ...]:
    label = f"{ENDLESS}-{stage.rng.getrandbits(32)}"
    request = material.night_request(label, None, stage.rng, chance)
    deadline_s = time.monotonic() + _PATIENCE_S
    while not (jobs := client.start_night(request, label, label).jobs):
        if time.monotonic() > deadline_s:
            break
        time.sleep(1)
    return jobs
