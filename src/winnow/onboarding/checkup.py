"""Tries a target out, and notes what works.

The run has two parts. The first has no faults, and only that one decides whether the target is
fit to be fuzzed. The second has a few mild ones, to see how the controller takes them.
"""

import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct

from winnow.onboarding.channels import ChannelReport, channel_reports, unseen_connections
from winnow.replay.learn.profile import learn_profile
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Connection, Message, Settle, StateChange, Trace
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.scenarios.openflow_types import type_of
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation

_MOST_SENDERS = 8
_LEAST_WATCH_S = 2.0
_MOST_WATCH_S = 10.0


class ReplicaReport(Struct, frozen=True):
    listening_seconds: float | None  # from the start of the run to its first connection
    switches: int  # that it asked for their features
    hang_ups: int  # connections that it closed while nothing was wrong


class Checkup(Struct, frozen=True):
    startup_seconds: float
    late_seconds: float  # for how long after that it went on changing flows, with no input
    replicas: list[ReplicaReport]
    has_master: bool
    messages: dict[str, int]  # that the controller sent to switches, by type
    peer_messages: int
    channels: list[ChannelReport]
    unseen_connections: list[str]
    states: dict[str, int]  # how often each pattern was found
    warnings: tuple[str, ...]  # unsupported messages, above all
    violation: Violation | None  # with no faults
    violation_after_faults: Violation | None
    unjudged: str  # why a settle came to no verdict, if one did
    periodic: list[str]
    logs: tuple[str, ...]  # the end of each replica's
    expects_switches: bool  # False if it brings its own

    @property
    def has_spoken(self) -> bool:
        return not self.expects_switches or all(replica.switches for replica in self.replicas)

    @property
    def is_ok(self) -> bool:
        return self.has_spoken and not (self.violation or self.unjudged)


def check_up(target: Target, topology: Topology) -> Checkup:
    """Raises StartError if the controller does not start."""
    scenario = _Scenario(target, topology)
    with tempfile.TemporaryDirectory(prefix="winnow-check-") as folder:
        path = Path(folder) / "check.trace"
        summary = record(target, topology, scenario.lines, path)
        trace = read_trace(path)
    had_faults = scenario.faults_began_at is not None
    profile = learn_profile(trace, target.fingerprints)
    messages = [each for each in trace.records if isinstance(each, Message) and each.source < 0]
    states = Counter(each.name for each in trace.records if isinstance(each, StateChange))
    return Checkup(
        startup_seconds=round(summary.startup_s, 3),
        late_seconds=0.0 if "FLOW_MOD add" in profile.periodic else _late_s(trace),
        replicas=[
            _replica_report(trace, replica, scenario.faults_began_at)
            for replica in range(target.replicas)
        ],
        has_master=any(
            isinstance(each, Settle) and each.master is not None for each in trace.records
        ),
        messages=dict(Counter(type_of(each.data) for each in messages if each.dest >= 0)),
        peer_messages=sum(each.dest < 0 for each in messages),
        channels=channel_reports(trace),
        unseen_connections=scenario.unseen_connections,
        states={state.name: states[state.name] for state in target.states},
        warnings=summary.warnings,
        violation=None if had_faults else summary.violation,
        violation_after_faults=summary.violation if had_faults else None,
        unjudged=summary.unjudged,
        periodic=sorted(profile.periodic),
        logs=summary.log_tails,
        expects_switches=not target.openflow.own_switches,
    )


class _Scenario:
    def __init__(self, target: Target, topology: Topology) -> None:
        self._topology = topology
        # Where a port decides the VLAN, a host that moves is rightly cut off.
        self._may_move = target.fuzz_weights.get("host-move") != 0
        self._watch_s = min(max(target.check.grace_s, _LEAST_WATCH_S), _MOST_WATCH_S)
        self.faults_began_at: int | None = None  # a position in the trace
        self.unseen_connections: list[str] = []

    def lines(self, testbed: Testbed) -> Iterator[Line]:
        yield Line("settle", wait_s=self._watch_s)
        yield from self._traffic()
        self.unseen_connections = unseen_connections(testbed)
        self.faults_began_at = testbed.recording.next_position
        for link in self._topology.links[-1:]:
            yield from (Line("link-down", a=link.a, b=link.b), SETTLE)
            yield from (Line("link-up", a=link.a, b=link.b), SETTLE)
        for switch in self._topology.switches[-1:]:
            yield from (
                Line("switch-down", switch=switch),
                Line("switch-up", switch=switch),
                SETTLE,
            )
        yield from self._traffic()
        if self._may_move:
            yield from self._broadcast()

    def _broadcast(self) -> Iterator[Line]:
        """A host that moves is the only one to broadcast. Next door is the mildest of moves."""
        for host in self._topology.hosts[:1]:
            spare_ports = sorted(
                self._topology.spare_ports, key=lambda at: at.switch != host.switch
            )
            for spare in spare_ports[:1]:
                yield Line("host-move", host=host.name, switch=spare.switch, port=spare.port)

    def _traffic(self) -> Iterator[Line]:
        hosts = self._topology.hosts
        for sender in hosts[:_MOST_SENDERS]:
            fellows = [host for host in hosts if host.tenant == sender.tenant and host != sender]
            if fellows:
                yield Line("host-send", host=sender.name, to=fellows[0].name)
        yield SETTLE


def _late_s(trace: Trace) -> float:
    """Between the first two settles, nothing was asked of the controller."""
    settles = [at for at, each in enumerate(trace.records) if isinstance(each, Settle)]
    watch = trace.records[settles[0] : settles[1]] if len(settles) > 1 else []
    messages = (each for each in watch if isinstance(each, Message) and each.dest >= 0)
    times_us = [each.time_us for each in messages if type_of(each.data) == "FLOW_MOD"]
    return round((times_us[-1] - watch[0].time_us) / 1e6, 3) if times_us else 0.0


def _replica_report(trace: Trace, replica: int, faults_began_at: int | None) -> ReplicaReport:
    calm = trace.records[:faults_began_at]
    changes = [each for each in calm if isinstance(each, Connection) and each.replica == replica]
    sent = (each for each in calm if isinstance(each, Message) and each.source == ~replica)
    greeted = {
        each.dest for each in sent if each.dest >= 0 and type_of(each.data) == "FEATURES_REQUEST"
    }
    return ReplicaReport(
        listening_seconds=round(changes[0].time_us / 1e6, 3) if changes else None,
        switches=len(greeted),
        hang_ups=sum(not change.is_open for change in changes),
    )
