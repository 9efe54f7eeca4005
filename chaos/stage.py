"""The acts that faults are made of. Each is written down, and undone when its block ends."""

import random
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager

from chaos import network
from chaos.disks import ImageDisk
from chaos.history import Recorder, Spell, SpellKind, Struck
from chaos.lab import Lab
from chaos.load import Load
from chaos.machine import PARTS, Machine, Part, send_signal

Machines = Sequence[Machine]

REFUSING_S = 14
# Long enough to tell a standstill of 30 s from one that lasts.
TWO_LOST_S = 36


def names(machines: Machines) -> tuple[str, ...]:
    return tuple(machine.name for machine in machines)


def image_of(machine: Machine) -> ImageDisk:
    if not isinstance(machine.disk, ImageDisk):
        raise TypeError("this fault needs a lab that is run as root")
    return machine.disk


def until(is_so: Callable[[], bool], patience_s: float) -> bool:
    deadline_s = time.monotonic() + patience_s
    while not is_so():
        if time.monotonic() > deadline_s:
            return False
        time.sleep(0.002)
    return True


class Stage:
    def __init__(
        self,
        lab: Lab,
        recorder: Recorder,
        load: Load,
        rng: random.Random,
    ) -> None:
        self.lab = lab
        self.stores = lab.voters  # those that hold the ledger
        self.rng = rng
        self.load = load
        self.await_acknowledgement = load.await_acknowledgement
        self.recorder = recorder

    def await_health(self) -> bool:
        """Waits until the farm calls itself healthy, and then counts the copies on its disks."""
        saved = [] if self.lab.bucket else [*self.load.traces, *self.load.builds]
        is_whole = self.lab.await_health(self.recorder, self.load.mix.may_starve)
        if is_whole:
            self.recorder.add(self.lab.count_copies(saved))
        return is_whole

    def note(self, fault: str, machines: Machines, detail: str = "") -> None:
        self.recorder.add(Struck(fault, names(machines), time.time(), detail))

    def wait(self, shortest_s: float, longest_s: float) -> None:
        time.sleep(self.rng.uniform(shortest_s, longest_s))

    def hold_a_spell(self, kind: SpellKind, machines: Machines, seconds: float) -> None:
        with self.spell(kind, machines):
            time.sleep(seconds)

    @contextmanager
    def spell(self, kind: SpellKind, machines: Machines) -> Iterator[None]:
        began_s = time.time()
        yield
        self.recorder.add(Spell(kind, began_s, time.time(), names(machines)))

    def others(self, machines: Machines) -> list[Machine]:
        return [machine for machine in self.lab.machines if machine not in machines]

    def shuffled_stores(self) -> list[Machine]:
        return self.rng.sample(self.stores, len(self.stores))

    def stores_led_by_the_leader(self) -> list[Machine]:
        leader = self.lab.leader()
        followers = [store for store in self.stores if store is not leader]
        return [leader, *self.rng.sample(followers, len(followers))]

    def any_part(self, machine: Machine) -> Part:
        return self.rng.choice(PARTS) if machine.role == "store" else "main"

    def out_of_reach(self, machines: Machines) -> AbstractContextManager[None]:
        ways = [self.killed(machines), self.paused(machines)]
        if self.lab.is_isolated:
            ways += [self.powerless(machines), self.partitioned(machines, self.others(machines))]
        return ways[int(self.rng.random() * len(ways))]

    def back_up(self, machines: Machines) -> None:
        for machine in machines:
            machine.pause()
            machine.disk.back_up()
            machine.resume()

    def start_one_by_one(self, machines: Machines) -> None:
        """Leaves the farm time to go on with each, before the next can bring what it knows."""
        for machine in machines:
            machine.start()
            if machine is not machines[-1]:
                self.wait(6, 8)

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
    def partly_paused(self, machines: Machines, part: Part) -> Iterator[None]:
        pids = [pid for machine in machines for pid in machine.pids_of(part)]
        send_signal(pids, signal.SIGSTOP)
        if pids:
            self.note("pause-one-process", machines, part)
        yield
        send_signal(pids, signal.SIGCONT)

    def kill_part(self, machines: Machines, part: Part) -> None:
        """Kills one process on each machine. The node, or the lab, starts it again."""
        pids = [pid for machine in machines for pid in machine.pids_of(part)]
        send_signal(pids, signal.SIGKILL)
        if pids:
            self.note("kill-one-process", machines, part)

    @contextmanager
    def port_closed(self, machines: Machines) -> Iterator[None]:
        """Blocks one of the stores' four ports, for calls to these machines, from them, or both."""
        is_store = machines[0].role == "store"
        usable = {"coordinator": ("client", "ledger", "blob"), "worker": ("client", "blob")}
        kind = self.rng.choice(usable.get(machines[0].role, ("client", "route", "ledger", "blob")))
        ways = self.rng.choice((("in",), ("out",), ("in", "out"))) if is_store else ("out",)
        with self.cut_from_port(machines, kind, ways):
            yield

    @contextmanager
    def cut_from_port(self, machines: Machines, kind: str, ways: Sequence[str]) -> Iterator[None]:
        pairs = {(one.address, other.address) for one in machines for other in self.lab.machines}
        flows = {pair if way == "out" else (pair[1], pair[0]) for pair in pairs for way in ways}
        with network.cut(flows, self.lab.store_port(kind)):
            self.note("close-a-port", machines, f"{kind}, {' and '.join(ways)}")
            yield

    @contextmanager
    def powerless(self, machines: Machines) -> Iterator[None]:
        """Cuts these machines' power.

        Their peers are not even told that a connection has closed.
        """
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
        with network.cut(flows):
            yield
