"""Plays rounds of faults, one after another.

A round is the name of a plot, such as `blackout`; or faults for different roles, which overlap,
such as `old-disk:store+pause:coordinator+kill:worker`.
"""

import random
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from chaos.checks.order import clock
from chaos.faults import FAULTS
from chaos.history import Recorder
from chaos.lab import Lab
from chaos.load import Load
from chaos.machine import Machine
from chaos.plots import PLOTS
from chaos.stage import Stage

ROLES = ("store", "coordinator", "worker")


def random_rounds(seed: int, lab: Lab) -> Iterator[str]:
    """Every fault comes up for every role, and every plot, before any comes up again."""
    rng = random.Random(seed)
    while True:
        yield from (name for name in _every_round(rng) if _suits(name, lab))


def share_of_the_rounds(seed: int, lab: Lab, number: int, shares: int) -> list[str]:
    """Divides all the faults and plots among several runs that have one seed."""
    share = _every_round(random.Random(seed))[number - 1 :: shares]
    if left_out := [name for name in share if not _suits(name, lab)]:
        print(f"left out, as they are for another kind of farm: {' '.join(left_out)}", flush=True)
    return [name for name in share if name not in left_out]


def _every_round(rng: random.Random) -> list[str]:
    lanes = [[f"{name}:{role}" for name in rng.sample([*FAULTS], len(FAULTS))] for role in ROLES]
    rounds = ["+".join(together) for together in zip(*lanes, strict=True)]
    rounds += [name for name, plot in PLOTS.items() if not plot.is_long]
    return rng.sample(rounds, len(rounds))


def _suits(name: str, lab: Lab) -> bool:
    plot = PLOTS.get(name)
    if plot is None:
        return True
    return plot.has_bucket in (None, lab.bucket is not None) and plot.has_tls in (None, lab.has_tls)


class Nemesis:
    def __init__(self, lab: Lab, load: Load, recorder: Recorder, seed: int) -> None:
        self._lab = lab
        self._load = load
        self._recorder = recorder
        self._seed = seed

    def play(self, rounds: Iterable[str]) -> None:
        """Leaves the farm whole, or else writes down why not."""
        for number, name in enumerate(rounds):
            lull = self._stage(number, "lull")
            if _needs_a_whole_farm(name) and not lull.await_health():
                return
            print(f"{clock(time.time())} {name}", flush=True)
            if name not in PLOTS:
                with ThreadPoolExecutor() as pool:
                    parts = name.split("+")
                    list(pool.map(partial(self._strike, number), parts))
            elif self._can_do(name, PLOTS[name].needs_root):
                PLOTS[name].play(self._stage(number, name))
            lull.wait(0, 6)
        self._stage(-1, "end").await_health()

    def _strike(self, number: int, part: str) -> None:
        name, role = part.split(":")
        if not self._can_do(name, FAULTS[name].needs_root):
            return
        stage = self._stage(number, part)
        victims = self._victims(role, stage)
        stage.wait(0, 3)
        if stage.rng.random() < 0.5:
            stage.await_acknowledgement()
        FAULTS[name].strike(stage, victims)

    def _victims(self, role: str, stage: Stage) -> list[Machine]:
        lab, rng = self._lab, stage.rng
        if role == "worker":
            return rng.sample(lab.workers, max(1, len(lab.workers) // 3))
        count = rng.choice((1, 2))
        if role == "coordinator":
            return rng.sample(lab.coordinators, count)
        stores = rng.sample(lab.stores, len(lab.stores))
        # The first store is the one that starts epochs.
        if aim := rng.choice((lab.leader(), lab.leader(), lab.stores[0], None)):
            stores.insert(0, stores.pop(stores.index(aim)))
        return stores[:count]

    def _can_do(self, name: str, needs_root: bool) -> bool:
        if needs_root and not self._lab.is_isolated:
            print(f"  left out, as it needs root: {name}", flush=True)
            return False
        return True

    def _stage(self, number: int, part: str) -> Stage:
        rng = random.Random(f"{self._seed} {number} {part}")
        return Stage(self._lab, self._recorder, self._load, rng)


def _needs_a_whole_farm(name: str) -> bool:
    if name in PLOTS:
        return True
    parts = [part.split(":") for part in name.split("+")]
    return any(role == "store" and FAULTS[fault].harms_disks for fault, role in parts)
