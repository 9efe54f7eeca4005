"""Osprey's bugs, each with a cause whose parts lie far apart, and with noise close to them."""

import itertools
import random
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from bench.second_controller.cases import HERON, Case
from bench.second_controller.causes import REPLICAS, SETTLE, Line
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import load_topology

OSPREY = HERON.with_name("osprey")


class Plot(NamedTuple):
    bursts: list[list[Line]]  # noise comes between two bursts, never inside one
    near: int  # the switch at which half of the noise's links fail
    spared: set[int]  # switches whose links the noise leaves alone, or it would be a cause itself


def _spines_and_leaves(topology: Topology) -> tuple[list[int], list[int]]:
    spines = sorted({min(link.a, link.b) for link in topology.links})
    return spines, [switch for switch in topology.switches if switch not in spines]


def early_repair(topology: Topology, chance: random.Random) -> Plot:
    """A switch is down for half of the trace. The witness is a traceback, and names no switch."""
    spines, leaves = _spines_and_leaves(topology)
    rebooted, other = chance.sample(leaves, 2)
    tables = {"switch": rebooted, "direction": "to-controller", "type": "MULTIPART_REPLY"}
    hold = {"do": "hold", **tables, "after": {"switch": rebooted, "type": "ROLE_REQUEST"}}
    cut = {"do": "link-down", "a": spines[0], "b": other, "after": {"state": "master"}}
    linger = {**SETTLE, "wait": 0.3}
    comeback: list[Line] = [{"do": "switch-up", "switch": rebooted}, hold, cut, linger]
    return Plot([[{"do": "switch-down", "switch": rebooted}], comeback], other, {rebooted})


def late_watch(topology: Topology, chance: random.Random) -> Plot:
    """The master of an idle spine misses a move. Much later, the host's frames come its way."""
    spines, _ = _spines_and_leaves(topology)
    choices = list(itertools.product(topology.hosts, topology.spare_ports))
    for host, spare in chance.sample(choices, len(choices)):
        first = -sum(host.mac.encode())  # as Osprey shares hosts out among the spines
        used, idle = spines[first % len(spines)], spines[(first + 1) % len(spines)]
        deaf = idle % REPLICAS
        on_the_way = (used, host.switch, spare.switch)
        if spare.switch != host.switch and all(each % REPLICAS != deaf for each in on_the_way):
            reset: Line = {"do": "channel-reset", "replica": deaf, "channel": "store"}
            move = {"do": "host-move", "host": host.name, "switch": spare.switch}
            missed = {**move, "port": spare.port, "after": {"state": "watch-broke"}}
            cut: Line = {"do": "link-down", "a": used, "b": spare.switch}
            return Plot([[reset, missed, {**SETTLE, "wait": 1.0}], [cut]], spare.switch, {used})
    raise LookupError("every move on this topology is at a switch of the replica that misses it")


def inherited_key(topology: Topology, chance: random.Random) -> Plot:
    """A replica restarts while it is last in every queue. Much later, its turn comes at a switch.

    Only the restart is needed: without the pause, its own switches lose their master at once.
    """
    _, leaves = _spines_and_leaves(topology)
    switch, restarted = chance.choice(leaves), chance.randrange(REPLICAS)
    process = {"replica": restarted, "process": "controller"}
    lose_lease: list[Line] = [
        {"do": "controller-pause", **process},
        {**SETTLE, "wait": 3.5},
        {"do": "controller-resume", **process},
        {**SETTLE, "wait": 3.0},
    ]
    # On a busy machine the restart could outlast the old lease, so the timers wait for it.
    joined = {"state": "session", "replica": restarted}
    in_time = {"first": joined, "then": {"timers": "*"}, "wait": 0.5, "since": 0, "within": 8}
    restart: list[Line] = [
        {"do": "controller-crash", **process},
        {"do": "controller-start", **process, "order": [in_time]},
    ]
    others = [{"switch": switch, "replica": each} for each in range(REPLICAS) if each != restarted]
    its_turn: list[Line] = [
        *({"do": "channel-down", **channel} for channel in others),
        {**SETTLE, "wait": 0.5},
        *({"do": "channel-up", **channel} for channel in others),
        {**SETTLE, "wait": 1.0},
    ]
    return Plot([lose_lease, [*restart, {**SETTLE, "wait": 3.0}], its_turn], switch, set())


# For a leaf-spine topology.
PLOTS: dict[str, Callable[[Topology, random.Random], Plot]] = {
    "early-repair": early_repair,
    "late-watch": late_watch,
    "inherited-key": inherited_key,
}


class OspreyCase(Case):
    def write_target(self, folder: Path, bugs: list[str]) -> Path:
        shutil.copytree(OSPREY, folder, dirs_exist_ok=True)
        path = folder / "target.toml"
        switched_on = f'OSPREY_BUGS = "{",".join(bugs)}"'
        path.write_text(path.read_text().replace('OSPREY_BUGS = ""', switched_on))
        return path

    def scenario(self) -> list[Line]:
        topology, chance = load_topology(self.topology), random.Random(f"{self.bug} {self.seed}")
        plot = PLOTS[self.bug](topology, chance)
        return self.bury(plot.bursts, self._noise(topology, plot, chance))

    def _noise(self, topology: Topology, plot: Plot, chance: random.Random) -> Iterator[list[Line]]:
        links = [link for link in topology.links if not plot.spared & {link.a, link.b}]
        close = [link for link in links if plot.near in (link.a, link.b)]
        hosts = [host for host in topology.hosts if host.switch not in plot.spared]
        while True:
            if chance.random() < 0.7:
                is_close = self.has_close_noise and chance.random() < 0.5
                link = chance.choice(close if is_close else links)
                yield [{"do": do, "a": link.a, "b": link.b} for do in ("link-down", "link-up")]
            else:
                sender, receiver = chance.sample(hosts, 2)
                yield [{"do": "host-send", "host": sender.name, "to": receiver.name}]
