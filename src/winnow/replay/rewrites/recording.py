"""Reads from a failing trace what all rules for stronger faults need: its inputs, paired up."""

import math
import re
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property

from msgspec.structs import replace

from winnow.diagnosis.chronicle import CHANGES
from winnow.diagnosis.record import Diagnosis
from winnow.replay.derive import limits
from winnow.replay.history import Habits
from winnow.replay.learn.fingerprints import ControllerProfile, Fingerprinter
from winnow.replay.learn.leadership import hurt_switch, is_shared, reigns_over
from winnow.replay.learn.mishaps import Mishap, can_have_mishaps, suspects_in
from winnow.replay.learn.profile import learn_profile
from winnow.replay.learn.store_calls import StoreCalls
from winnow.trace.events import Caught, Input, Message, Settle, StateChange, Trace
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, RECOVERY_OF, plain_kind_of, touched_by
from winnow.trace.scenarios.lines import Line, Part, ReplicaName
from winnow.trace.scenarios.rounds import ends
from winnow.trace.scenarios.shapes import is_of_the_transport
from winnow.trace.targets.layout import Layout


@dataclass(eq=False)
class PastInput:
    """A recorded input that had an effect. A `drop` or a `hold` had it when it caught a message."""

    number: int
    line: Line
    position: int  # among the trace's records
    at_s: float
    until_s: float  # when a fault that lasts was ended
    leaders: dict[str, int]  # who held each of the target's roles
    caught: Message | None = None
    failure: "PastInput | None" = None  # the one that this input undoes
    recovery: "PastInput | None" = None
    is_at_master: bool = False
    burst: int = 0  # how many settles came before it

    @property
    def is_change(self) -> bool:
        """Whether it changed the network, and is no fault of the control plane."""
        return self.line.do in CHANGES

    @property
    def disturbs_calls(self) -> bool:
        """Whether it may have kept a message between two processes from arriving."""
        if self.caught:
            return self.caught.route is not None
        is_fault = KINDS[self.line.do].upsets and self.line.do not in FAILURE_OF
        return is_fault and not (self.is_change or self.switches)

    @property
    def switches(self) -> list[int]:
        return [each for each in (self.line.a, self.line.b, self.line.switch) if each is not None]

    @property
    def pair(self) -> tuple[int, ...]:
        """Its number, with that of its failure or its recovery."""
        return numbers_of((self.failure, self, self.recovery))

    @property
    def plain(self) -> Line:
        """Its line without any of its waiting."""
        return replace(self.line, wait_s=0.0, after=None, within_s=None, orderings=(), alias=None)

    def rewritten(self, line: Line) -> tuple[int, Line]:
        return self.number, replace(line, id=self.line.id)


def numbers_of(steps: Iterable[PastInput | None]) -> tuple[int, ...]:
    return tuple(sorted({step.number for step in steps if step}))


class FailedRun:
    UNDER_WAY_S = 0.3  # the messages that an input has caused may still be under way for so long

    def __init__(
        self, trace: Trace, diagnosis: Diagnosis, profile: ControllerProfile | None = None
    ) -> None:
        assert trace.summary.violation
        self._profile = profile
        self.trace, self.target, self.diagnosis = trace, trace.header.target, diagnosis
        self.witness = trace.summary.violation.witnesses[0]
        self.hurt_switch = hurt_switch(trace)
        self.grace_s = self.target.check.grace_s
        habits = Habits(trace.summary.quiet_s, self.grace_s, has_leader=False, is_scripted=False)
        # In this time the controller does all that it can do, and none of its timeouts fires.
        self.moment_s = round(limits.to_finish_s(habits), 3)
        # In this time a leader's silence is noticed, and yet no connection is given up.
        self.timeout_s = round(self.grace_s / 6, 3)
        # And in this time its timers have told it which links work.
        self.rest_s = self.target.check.warmup_s / 2 or self.moment_s
        layout = self._layout = Layout(self.target)
        # The process that talks to the switches, if a fault has to name it.
        self.controller = layout.controller if len(layout.processes) > 1 else None
        self.steps: list[PastInput] = []
        self.states: list[StateChange] = []
        self.has_masters = False  # otherwise every replica writes to every switch
        self._read()

    def _read(self) -> None:
        traps: dict[int, Input] = {}
        in_force: list[PastInput] = []
        settles = 0
        for position, record in enumerate(self.trace.records):
            if type(record) is Message:
                continue
            at_s, step = record.time_us / 1e6, None
            if type(record) is StateChange:
                self.states.append(record)
            elif type(record) is Settle:
                settles += 1
                self.has_masters |= record.master is not None
                for hold in [each for each in in_force if each.caught]:
                    hold.until_s = record.began_us / 1e6
                    in_force.remove(hold)
            elif type(record) is Caught and (trap := traps.pop(record.input_number, None)):
                caught = self.trace.records[record.message]
                if isinstance(caught, Message):
                    step = PastInput(
                        trap.number, trap.line, position, at_s, at_s, dict(trap.leaders), caught
                    )
            elif type(record) is Input and record.line.selector is not None:
                traps[record.number] = record
            elif type(record) is Input and record.changed:
                step = PastInput(
                    record.number, record.line, position, at_s, at_s, dict(record.leaders)
                )
                step.is_at_master = (
                    record.master is not None and record.line.replica == record.master
                )
            if step:
                step.burst = settles
                self._take(step, in_force)

    def _take(self, step: PastInput, in_force: list[PastInput]) -> None:
        self.steps.append(step)
        if step.line.do in RECOVERY_OF:
            step.until_s = math.inf
            in_force.append(step)
        elif step.line.do in FAILURE_OF:
            # Nothing shows whether a command worked, so it may take a second `undo` to undo one.
            step.failure = next(
                (it for it in reversed(self.steps) if ends(step.line, it.line)), None
            )
            for failure in [each for each in in_force if ends(step.line, each.line)]:
                failure.recovery, failure.until_s = step, step.at_s
                in_force.remove(failure)

    @cached_property
    def recent(self) -> list[PastInput]:
        """The inputs whose effects may not have been over when the last went in, latest first."""
        since_s = self.steps[-1].at_s - self.grace_s
        return [step for step in reversed(self.steps) if step.at_s >= since_s]

    @cached_property
    def fingerprinter(self) -> Fingerprinter:
        return Fingerprinter(self._profile or learn_profile(self.trace, self.target.fingerprints))

    @cached_property
    def store_calls(self) -> StoreCalls:
        return StoreCalls(self.trace, self.fingerprinter)

    @cached_property
    def mishaps(self) -> list[Mishap]:
        """The missed news and the doubled writes that may have led to the harm, latest first."""
        has_any = can_have_mishaps(self.trace)
        return suspects_in(self.trace, self.store_calls)[::-1] if has_any else []

    def stand_in_before(self, at_s: float) -> PastInput:
        """An input that a fault can take the place of: the last by then that is about the harm, or
        else any. A host's move cannot be rewritten, since the search chooses its port.
        """
        return max(
            self.steps,
            key=lambda it: (
                not (it.caught or it.line.host),
                it.at_s <= at_s and self.is_about_the_harm(it),
                it.number,
            ),
        )

    @property
    def crashed_replica(self) -> int | None:
        is_crash = self.diagnosis.invariant in ("crash", "exception")
        named = re.search(r"replica (\d+)", self.witness.text)
        return int(named[1]) if is_crash and named else None

    @cached_property
    def has_shares(self) -> bool:
        """Whether each switch has a master of its own."""
        return is_shared(self.trace)

    @property
    def has_lost_its_master(self) -> bool:
        return self.witness.kind == "no-master"

    @cached_property
    def reigns(self) -> list[tuple[float, int | None]]:
        """When the hurt switch got each of its masters, or lost one."""
        reigns = reigns_over(self.trace, self.hurt_switch)
        return [(self.trace.records[it.position].time_us / 1e6, it.master) for it in reigns]

    def master_of(self, switch: int | None, at: PastInput) -> int | None:
        reigns = (it for it in reigns_over(self.trace, switch) if it.position < at.position)
        return [None, *(each.master for each in reigns)][-1]

    def is_cleared(self, replica: ReplicaName | None, at_s: float) -> bool:
        """Whether an accident that this replica had then cannot be why a switch has no master,
        because the replica has since become that switch's master, or has been killed.
        """
        if not self.has_lost_its_master:
            return False
        kills = (it.line for it in self.steps if it.at_s > at_s and it.line.replica == replica)
        was_killed = any(
            KINDS[it.do].ends_process and it.process in (None, self.controller) for it in kills
        )
        since = {master for began_s, master in self.reigns if began_s > at_s + self.moment_s}
        return was_killed or replica in since

    @cached_property
    def requests(self) -> list[Message]:
        """All that the controller has sent on its calls to other processes, such as a store."""
        return [
            each
            for each in self.messages()
            if each.route and not each.route.is_reply
            if each.route.sender == self.controller != each.route.receiver
        ]

    @cached_property
    def offices(self) -> list[str]:
        """The controller's states that just one replica logged during the start-up, such as
        "leader". The replica that has logged one last probably has a task that no other has.
        """
        started_us = next((it.time_us for it in self.trace.records if type(it) is Settle), 0)
        loggers: dict[str, set[int]] = defaultdict(set)
        for each in self.states:
            if each.time_us <= started_us and each.process == self._layout.controller:
                loggers[each.name].update(() if each.groups else (each.replica,))
        return [name for name, replicas in loggers.items() if len(replicas) == 1]

    def holder_of(self, office: str, at_s: float) -> int | None:
        logged = (it for it in self.states if it.name == office and it.time_us / 1e6 <= at_s)
        return [None, *(each.replica for each in logged)][-1]

    def as_master_of(self, switch: int | None, replica: ReplicaName | None) -> Part | None:
        """Makes a replica stand for a switch's master, unless a replay follows the one master."""
        if self.has_shares and switch is not None and isinstance(replica, int):
            return Part(replica, master_of=switch) if replica < self.target.replicas else None
        return None

    def met_by(self, fault: PastInput) -> list[PastInput]:
        """The inputs whose messages this fault may have met.

        Those that it cut short come first, since the rest only had to wait.
        """
        times_s = fault.at_s - self.UNDER_WAY_S, fault.at_s, fault.until_s + self.moment_s
        start, middle, end = (bisect(self.steps, at_s, key=lambda it: it.at_s) for at_s in times_s)
        return [*reversed(self.steps[start:middle]), *self.steps[middle:end]]

    def down_at_the_end(self) -> list[PastInput]:
        """The inputs that took links and switches down for good."""
        lasting = (each for each in self.steps if each.until_s == math.inf)
        return [it for it in lasting if plain_kind_of(it.line) in ("link-down", "switch-down")]

    def is_about_the_harm(self, step: PastInput) -> bool:
        """Whether this input acted on the link, switch or host that is hurt."""
        is_named = self.diagnosis.subject in touched_by(step.line) and not step.caught
        return is_named or step.number in self.diagnosis.history

    @cached_property
    def frame(self) -> Line | None:
        """An input that sends the failing frame after a rest, if its sender has sent any.

        A controller that learns from traffic has no entries for a frame until then.
        """
        hosts = self.witness.hosts
        senders = {each.line.host for each in self.steps if each.line.do == "host-send"}
        if len(hosts) < 2 or hosts[0] not in senders:
            return None
        return Line("host-send", host=hosts[0], to=hosts[1], wait_s=self.rest_s)

    def machines_of(self, process: str) -> list[int]:
        layout = self._layout
        return layout.machines_of(
            layout.processes.get(process) or layout.processes[layout.controller]
        )

    def messages(self, since: int = 0) -> Iterator[Message]:
        sent = (each for each in self.trace.records[since:] if type(each) is Message)
        return (each for each in sent if not is_of_the_transport(each.label))
