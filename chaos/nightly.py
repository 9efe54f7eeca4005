"""The clients that do a night's work: they run nights, and replay traces against stored builds.

No night here ends by the clock, since most of the stores' clocks may be days wrong. Half of them
make a given number of runs, and the others are cancelled.
"""

import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from chaos import material
from chaos.client import Client
from chaos.history import ENDLESS, Call, Launched, Planted, Recorder
from chaos.material import Specimen
from chaos.rhythm import Rhythm


class Nightly:
    def __init__(
        self, rhythm: Rhythm, recorder: Recorder, traces: list[str], jobs: list[str], starts: Path
    ) -> None:
        self._rhythm = rhythm
        self._recorder = recorder
        self._traces = traces
        self._jobs = jobs
        self._starts = starts

    def run_nights(self, client: Client) -> None:
        for key in self._rhythm.keys(client):
            runs = client.rng.choice((None, client.rng.randint(2, 6)))
            label = key if runs else f"{ENDLESS}-{key}"
            request = material.night_request(label, runs, client.rng, with_checks=True)
            cancel_at_s = None if runs else time.time() + client.rng.uniform(10, 40)
            self._see_through(client, partial(client.start_night, request, key, label), cancel_at_s)
            self._rhythm.is_over.wait(client.rng.uniform(0, 20))

    def replay_on_builds(self, specimen: Specimen, client: Client) -> None:
        """Replays a failing trace against stored builds, of which every other one has the bug
        fixed.
        """
        for key in self._rhythm.keys(client):
            target = specimen.target(key, self._starts)
            is_fixed = client.rng.random() < 0.5
            build = replace(target, env=target.env | {"CHANCE": "0" if is_fixed else "1"})
            self._recorder.add(Planted(key, () if is_fixed else specimen.cause, is_certain=True))
            trace = client.submit(specimen.labelled(key, self._starts), f"{key}-trace", None).trace
            self._traces += [trace] if trace else []
            if trace and (stored := client.lend_build(msgspec.json.encode(build))):
                wanted = {"trace": trace, "times": client.rng.randint(1, 5), "build": stored}
                request = msgspec.json.encode(wanted)
                self._see_through(client, partial(client.start_replays, request, key))
            self._rhythm.is_over.wait(client.rng.uniform(0.3, 6))

    def _see_through(
        self, client: Client, start: Callable[[], Launched], cancel_at_s: float | None = None
    ) -> None:
        jobs: list[str] = []

        def send() -> Call:
            answer = start()
            jobs.extend(answer.jobs)
            return answer.call

        self._rhythm.insist(client, send)
        self._jobs += jobs
        while jobs and not self._rhythm.is_over.wait(client.rng.uniform(0.5, 2.5)):
            is_due = cancel_at_s is not None and cancel_at_s < time.time()
            status = (client.cancel(jobs[0]) if is_due else client.poll(jobs[0])).status
            if status is not None:
                (client.show_night if status.night else client.list_attempts)(jobs[0])
                if not status.is_open:
                    return
