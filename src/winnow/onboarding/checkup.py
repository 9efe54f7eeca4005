"""Runs a new target once, for `winnow check`, and notes what works.

The run has two parts. The first has no faults, and it alone decides whether the target is fit to be
fuzzed. The second has a few mild faults, to see how the controller copes with them.
"""

import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct

from winnow.onboarding.channels import ChannelReport, channel_reports, unseen_connections
from winnow.onboarding.omissions import omissions
from winnow.protocols.southbound import ENTRY_WRITES, type_of
from winnow.replay.learn.profile import learn_profile
from winnow.testbed.errors import StartError
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Connection, Message, Settle, StateChange, Trace
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.targets.target import AT_ONCE, INVARIANTS, Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation

_MOST_SENDERS = 8
_LEAST_WATCH_S = 2.0
_MOST_WATCH_S = 10.0


class ReplicaReport(Struct, frozen=True):
    listening_seconds: float | None  # from the start of the run to its first connection
    switches: int  # how many switches it greeted, as OpenFlow does with a FEATURES_REQUEST
    hang_ups: int  # connections that it closed while nothing was wrong


class Checkup(Struct, frozen=True):
    startup_seconds: float
    late_seconds: float  # for how long after start-up it went on changing flows, with no input
    replicas: list[ReplicaReport]
    has_master: bool
    messages: dict[str, int]  # how many of each type the controller sent to the switches
    peer_messages: int
    channels: list[ChannelReport]
    unseen_connections: list[str]
    states: dict[str, int]  # how often each pattern was found
    warnings: tuple[str, ...]  # mostly about messages that the switches refused
    violation: Violation | None  # with no faults
    violation_after_faults: Violation | None
    unjudged: str  # why a settle came to no verdict, if one did
    periodic: list[str]
    logs: tuple[str, ...]  # the end of each replica's log
    expects_switches: bool  # False if the target brings its own switches
    idle_invariants: tuple[str, ...] = ()  # those that had nothing to judge with no faults
    calls_switches: bool = False  # as with gRPC, where a standby need not call any

    @property
    def has_spoken(self) -> bool:
        enough = any if self.calls_switches else all
        return not self.expects_switches or enough(replica.switches for replica in self.replicas)

    @property
    def is_ok(self) -> bool:
        return self.has_spoken and not (self.violation or self.unjudged)


def check_up(target: Target, topology: Topology, target_path: Path | None = None) -> Checkup:
    """Runs the target and reports on it. Raises StartError, with hints, if it does not start."""
    scenario, options = _Scenario(target, topology), Options(watches_out_grace=True)
    with tempfile.TemporaryDirectory(prefix="winnow-check-") as folder:
        path = Path(folder) / "check.trace"
        try:
            summary = record(target, topology, scenario.lines, path, options)
        except StartError as error:
            omitted = omissions(target, target_path, str(error)) if target_path else ()
            hints = [f"Hint: {each}" for each in omitted]
            raise StartError("\n".join([str(error), *hints])) from error
        trace = read_trace(path)
    had_faults = scenario.faults_began_at is not None
    profile = learn_profile(trace, target.fingerprints)
    messages = [each for each in trace.records if isinstance(each, Message) and each.source < 0]
    states = Counter(each.name for each in trace.records if isinstance(each, StateChange))
    adding = f"{target.protocol.entry_write} {target.protocol.adding}"
    return Checkup(
        startup_seconds=round(summary.startup_s, 3),
        late_seconds=0.0 if adding in profile.periodic else _late_s(trace),
        replicas=[
            _replica_report(trace, replica, scenario.faults_began_at)
            for replica in range(target.replicas)
        ],
        has_master=any(type(each) is Settle and each.master is not None for each in trace.records),
        messages=dict(Counter(type_of(each.data) for each in messages if each.dest >= 0)),
        peer_messages=sum(each.dest < 0 for each in messages),
        channels=list(channel_reports(trace)),
        unseen_connections=scenario.unseen_connections,
        states={state.name: states[state.name] for state in target.states},
        warnings=summary.warnings,
        violation=None if had_faults else summary.violation,
        violation_after_faults=summary.violation if had_faults else None,
        unjudged=summary.unjudged or scenario.why_idle,
        periodic=sorted(profile.periodic),
        logs=summary.log_tails,
        expects_switches=target.controls_switches,
        idle_invariants=scenario.idle,
        calls_switches=bool(target.grpc),
    )


class _Scenario:
    def __init__(self, target: Target, topology: Topology) -> None:
        self._topology = topology
        # A target switches moves off if its ports decide the VLAN, since a moved host is then cut
        # off.
        self._may_move = target.fuzz_weights.get("host-move") != 0
        self._has_real_frames = not target.routers
        self._watch_s = min(max(target.check.grace_s, _LEAST_WATCH_S), _MOST_WATCH_S)
        self.faults_began_at: int | None = None  # a position in the trace
        self.unseen_connections: list[str] = []
        self.why_idle = ""
        self.idle: tuple[str, ...] = ()

    def lines(self, testbed: Testbed) -> Iterator[Line]:
        yield Line("settle", wait_s=self._watch_s)
        yield from self._traffic()
        self.unseen_connections = unseen_connections(testbed)
        self.idle = testbed.referee.idle_invariants
        # A state may need harsher faults than these before it is logged. All else has had its turn.
        of_states = {each.declared.name for each in testbed.state_invariants}
        for name in sorted({*self.idle} - of_states)[:1]:
            self.why_idle = f'the invariant "{name}" judged nothing'
            if name in {*INVARIANTS} - {*AT_ONCE}:
                self.why_idle = f'the topology has no hosts that "{name}" could judge'
        self.faults_began_at = testbed.recording.next_position
        for link in self._topology.links[-1:]:
            yield from (Line("link-down", a=link.a, b=link.b), SETTLE)
            yield from (Line("link-up", a=link.a, b=link.b), SETTLE)
        for switch in self._topology.switches[-1:]:
            yield Line("switch-down", switch=switch)
            yield from (Line("switch-up", switch=switch), SETTLE)
        yield from self._traffic()
        # Only a host that moves sends a broadcast. The mildest move is to a port of the same
        # switch.
        if self._may_move and self._topology.hosts and self._topology.spare_ports:
            host = self._topology.hosts[0]
            spare = min(self._topology.spare_ports, key=lambda port: port.switch != host.switch)
            yield Line("host-move", host=host.name, switch=spare.switch, port=spare.port)

    def _traffic(self) -> Iterator[Line]:
        hosts = self._topology.hosts
        for sender in hosts[:_MOST_SENDERS]:
            fellows = [host for host in hosts if host.tenant == sender.tenant and host != sender]
            if fellows and self._has_real_frames:
                yield Line("host-send", host=sender.name, to=fellows[0].name)
        yield SETTLE


def _late_s(trace: Trace) -> float:
    """For how long the controller went on sending FLOW_MODs after it had seemed to finish starting.
    The check gives no input for a while after start-up, so the controller's own timers caused any
    FLOW_MOD that came then.
    """
    settles = [at for at, each in enumerate(trace.records) if isinstance(each, Settle)]
    watch = trace.records[settles[0] : settles[1]] if len(settles) > 1 else []
    messages = (each for each in watch if isinstance(each, Message) and each.dest >= 0)
    times_us = [each.time_us for each in messages if type_of(each.data) in ENTRY_WRITES]
    return round((times_us[-1] - watch[0].time_us) / 1e6, 3) if times_us else 0.0


def _replica_report(trace: Trace, replica: int, faults_began_at: int | None) -> ReplicaReport:
    calm = trace.records[:faults_began_at]
    changes = [each for each in calm if isinstance(each, Connection) and each.replica == replica]
    sent = (each for each in calm if isinstance(each, Message) and each.source == ~replica)
    greetings = trace.header.target.protocol.greetings
    greeted = {each.dest for each in sent if each.dest >= 0 and type_of(each.data) in greetings}
    return ReplicaReport(
        listening_seconds=round(changes[0].time_us / 1e6, 3) if changes else None,
        switches=len(greeted),
        hang_ups=sum(not change.is_open for change in changes),
    )
