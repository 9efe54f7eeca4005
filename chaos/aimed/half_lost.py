"""Machines that go on answering and can get nothing done, for far longer than any lease."""

import json
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from chaos import network
from chaos.aimed.nights import count_campaigns, running_nights
from chaos.stage import TWO_LOST_S, Machines, Stage, image_of

_LASTING_S = 90
# The longest limit in the farm is the 600 s that a task may take.
_OUTLASTING_S = 630
# With two, one of them most likely belongs to a coordinator that is cut off.
_NIGHTS = 2


def hang_workers_disks(stage: Stage) -> None:
    victims = _spare_workers(stage)
    with _hung(stage, victims):
        stage.hold_a_spell("two-lost", victims, _LASTING_S)


def cut_workers_from_the_blobs(stage: Stage) -> None:
    victims = _spare_workers(stage)
    stage.wait(8, 8)
    with stage.cut_from_port(victims, "blob", ["out"]):
        stage.hold_a_spell("two-lost", victims, _LASTING_S)


def sicken_a_worker(stage: Stage) -> None:
    """On one worker the controller hangs up on its switches. No job may be blamed for that."""
    lab, victim = stage.lab, stage.rng.choice(stage.lab.workers)
    config = lab.folder / "config" / victim.name / "worker.json"
    sound, marker = config.read_text(), lab.starts.with_name(f"{lab.starts.name}.sick")
    with stage.killed([victim]):
        marker.touch()
        config.write_text(json.dumps(json.loads(sound) | {"readable": [str(marker)]}))
    stage.note("sick-worker", [victim])
    stage.hold_a_spell("two-lost", [victim], _LASTING_S)
    with stage.killed([victim]):
        config.write_text(sound)
        marker.unlink()


def lose_the_leaders_large_packets(stage: Stage) -> None:
    stage.await_acknowledgement()
    leader = stage.stores_led_by_the_leader()[0]
    with network.losing_large_packets(leader.address, leader.namespace):
        stage.note("lost-large-packets", [leader])
        stage.hold_a_spell("two-lost", [leader], _LASTING_S)


def restart_with_a_full_disk(stage: Stage) -> None:
    """All stores are killed, the leader last, and its disk is full when they start again."""
    leader, *others = stage.stores_led_by_the_leader()
    stage.await_acknowledgement()
    with stage.killed([*others, leader]):
        image_of(leader).fill(leaving_bytes=0)
    stage.note("full-disk", [leader])
    stage.hold_a_spell("two-lost", [leader], TWO_LOST_S)
    image_of(leader).make_room()


def cut_from_the_ledger(stage: Stage) -> None:
    _cut_coordinators(stage, "ledger", stage.rng.choice((1, 2)))


def cut_from_the_blobs(stage: Stage) -> None:
    _cut_coordinators(stage, "blob", 2)


def outlast_every_limit(stage: Stage) -> None:
    """One worker's disk hangs, one coordinator has no ledger, and another has no blobs."""
    one, other = stage.rng.sample(stage.lab.coordinators, 2)
    worker = stage.rng.choice(stage.lab.workers)
    with (
        running_nights(stage, _NIGHTS) as nights,
        _hung(stage, [worker]),
        stage.cut_from_port([one], "ledger", ["out"]),
        stage.cut_from_port([other], "blob", ["out"]),
        stage.spell("two-lost", [worker, one, other]),
    ):
        time.sleep(_OUTLASTING_S)
        count_campaigns(stage, nights, len(stage.lab.workers) - 1)


def _spare_workers(stage: Stage) -> Machines:
    return stage.rng.sample(stage.lab.workers, min(2, len(stage.lab.workers) - 3) or 1)


def _cut_coordinators(stage: Stage, port: str, count: int) -> None:
    victims = stage.rng.sample(stage.lab.coordinators, count)
    with running_nights(stage, _NIGHTS) as nights:
        stage.wait(5, 5)
        with stage.cut_from_port(victims, port, ["out"]), stage.spell("two-lost", victims):
            time.sleep(_LASTING_S)
            count_campaigns(stage, nights, len(stage.lab.workers))


@contextmanager
def _hung(stage: Stage, workers: Machines) -> Iterator[None]:
    with ExitStack() as faults:
        for worker in workers:
            faults.enter_context(image_of(worker).frozen())
        stage.note("hung-disk", workers)
        yield
