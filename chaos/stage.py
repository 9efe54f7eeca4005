"""The acts that faults are made of. Each is written down, and undone when its block ends."""

import itertools
import random
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Literal

from chaos import network
from chaos.disks import ImageDisk
from chaos.history import Recorder, Spell, Struck
from chaos.lab import Lab
from chaos.load import Load
from chaos.machine import Machine

Machines = Sequence[Machine]

_cut_numbers = itertools.count(1)


def names(machines: Machines) -> tuple[str, ...]:
    return tuple(machine.name for machine in machines)


def image_of(machine: Machine) -> ImageDisk:
    if not isinstance(machine.disk, ImageDisk):
        raise TypeError("this fault needs a lab that is run as root")
    return machine.disk


class Stage:
    def __init__(
        self,
        lab: Lab,
        recorder: Recorder,
        load: Load,
        rng: random.Random,
    ) -> None:
        self.lab = lab
        self.stores = lab.stores[:5]  # those that hold the ledger
        self.rng = rng
        self.load = load
        self.await_acknowledgement = load.await_acknowledgement
        self._recorder = recorder

    def await_health(self) -> bool:
        return self.lab.await_health(self._recorder, self.load.mix.may_starve)

    def note(self, fault: str, machines: Machines, detail: str = "") -> None:
        self._recorder.add(Struck(fault, names(machines), time.time(), detail))

    def wait(self, shortest_s: float, longest_s: float) -> None:
        time.sleep(self.rng.uniform(shortest_s, longest_s))

    def hold_a_spell(
        self, kind: Literal["no-quorum", "no-room", "two-lost"], machines: Machines, seconds: float
    ) -> None:
        began_s = time.time()
        time.sleep(seconds)
        self._recorder.add(Spell(kind, began_s, time.time(), names(machines)))

    def others(self, machines: Machines) -> list[Machine]:
        return [machine for machine in self.lab.machines if machine not in machines]

    def back_up(self, machines: Machines) -> None:
        for machine in machines:
            machine.pause()
            machine.disk.back_up()
            machine.resume()

    def spoil(self, machines: Machines) -> None:
        """Gives each stopped machine its old disk, or an empty one."""
        for machine in machines:
            if self.rng.random() < 0.5:
                machine.disk.wipe()
                self.note("empty-disk", [machine])
            else:
                machine.disk.restore()
                self.note("old-disk", [machine])

    @contextmanager
    def killed(self, machines: Machines, fault: str = "kill") -> Iterator[None]:
        for machine in machines:
            machine.pause()
        for machine in machines:
            machine.kill()
            machine.keep_replay_lines()
        self.note(fault, machines)
        yield
        for machine in machines:
            machine.start()

    @contextmanager
    def paused(self, machines: Machines) -> Iterator[None]:
        for machine in machines:
            machine.pause()
        self.note("pause", machines)
        yield
        for machine in machines:
            machine.resume()

    @contextmanager
    def powerless(self, machines: Machines) -> Iterator[None]:
        """Their peers hear nothing, not even that a connection has closed."""
        for machine in machines:
            machine.pause()
        for machine in machines:
            machine.keep_replay_lines()
            image_of(machine).lose_power()
        self.note("power-loss", machines)
        with self._cut(machines, self.lab.machines, is_one_way=False):
            for machine in machines:
                machine.kill()
            for machine in machines:
                image_of(machine).regain_power()
            yield
        for machine in machines:
            machine.start()

    @contextmanager
    def partitioned(
        self, senders: Machines, receivers: Machines, is_one_way: bool = False
    ) -> Iterator[None]:
        with self._cut(senders, receivers, is_one_way):
            fault = "one-way-partition" if is_one_way else "partition"
            self.note(fault, senders, f"from {' '.join(names(receivers))}")
            yield

    @contextmanager
    def _cut(self, senders: Machines, receivers: Machines, is_one_way: bool) -> Iterator[None]:
        flows = {(one.address, other.address) for one in senders for other in receivers}
        if not is_one_way:
            flows |= {(dest, source) for source, dest in flows}
        cut_number = next(_cut_numbers)
        network.cut(flows, cut_number)
        yield
        network.mend(flows, cut_number)
