"""Plays a scenario against a running controller.

It applies each input as soon as the gate, which enforces the scenario's order of events, says that
the input is due.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import count
from typing import TYPE_CHECKING, Protocol

from msgspec import Struct
from msgspec.structs import replace

from winnow.testbed.gate.gate import Gate
from winnow.trace.scenarios.fairness import CALM_IN_GRACES, factors_for_waits, upsets
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import SETTLE, Line, Part, ReplicaName
from winnow.trace.scenarios.rounds import VARIANTS, factor_for_waits, undoing_of, with_waits_times
from winnow.trace.scenarios.selecting import Renaming
from winnow.trace.words import describe_selector

if TYPE_CHECKING:  # whoever only reads a plan's cues should not have to load the testbed
    from winnow.testbed.run import Run

# Replicas may still be finding each other again when the network has long been quiet.
_REST_IN_GRACES = 0.05


class Cue(Struct, frozen=True, omit_defaults=True):
    """One step of a scenario, ready to be played, with its input's number.

    In a replay it also says which replicas were the leaders at that point of the recording.
    """

    line: Line
    number: int | None = None  # of an input
    is_last: bool = False  # the settle that ends the run
    # Only a replay has these.
    master: int | None = None  # the replica that was master at this point of the recording
    is_armed: bool = True  # False for a drop or a hold that caught nothing then
    leaders: dict[str, int] = {}  # who then held each of the target's own roles
    role: str | None = None  # the one that this input follows, in place of the master
    is_extra: bool = False  # the recording does not have this line
    calm_s: float = 0.0  # no variation may make its wait shorter (replay/derive/fair.py)
    is_moved: bool = False  # out of its recorded burst (replay/derive/overlap.py)

    @property
    def leader(self) -> int | None:
        """The replica that was the leader when this input was recorded.

        That is the master of the switches, unless the input is tied to another role, such as the
        leader of the controller's database.
        """
        return self.leaders.get(self.role) if self.role else self.master


class Cast(Protocol):
    """Says which replica of the running controller each name or recorded number stands for."""

    def number_of(self, name: ReplicaName) -> int: ...

    def begin_round(self, rotation: int, shift: int = 0) -> None:
        """Forgets what earlier lines have named. Moves each replica's number on by both amounts,
        and the leaders of stores by `rotation` alone.
        """

    def naming_for(self, cue: Cue) -> Renaming:
        """Returns a function that turns the replicas named in this step into the running replicas'
        numbers. If the step is tied to a role such as a database's leader, it goes by who has that
        role.
        """

    def look_around(self, cue: Cue) -> None:
        """Notes which replica is the leader just now.

        It is called for each step of the scenario, before that step begins to wait for its turn.
        """

    def take(self, cue: Cue) -> Line:
        """Returns the step to apply now, with each of its replicas replaced by the number of the
        running replica that it stands for.
        """


class Player:
    def __init__(self, run: "Run", gate: Gate, cast: Cast) -> None:
        self._run = run
        self._testbed = run.testbed
        self._gate = gate
        self._cast = cast
        self._part = (run.header.opening or SETTLE).part
        if self._part:
            cast.begin_round(0, self._shift_for(self._part))
        self._burst_began_at = 0
        self._went_in: dict[int, Line] = {}  # the round's inputs, with replicas given by number
        self.rounds = 0  # how many have begun. A round begins by undoing the one before it

    def play_rounds(self, cues: Sequence[Cue], repeat: int, first_variant: int | None) -> None:
        """Plays a scenario up to `repeat` times, until an invariant is violated or a round cannot
        be judged. With no `first_variant`, all rounds are alike.
        """
        first = factor_for_waits(first_variant or 0)
        lines = [cue.line for cue in cues] if repeat > 1 else []
        least, most = factors_for_waits(lines, self._testbed.target)
        for at in range(repeat):
            self.rounds += 1
            if at:
                self._undo_round()
                if self._run.is_over or self._run.obstacle:
                    return
                self._gate.begin_round()
                cues = self._for_next_round(cues)
            variant = 0 if first_variant is None else (first_variant + at) % VARIANTS
            self._cast.begin_round(variant, self._shift_for(self._part) if self._part else 0)
            self._went_in = {}
            # No later round may be less fair than both the first and the lines as they stand.
            factor = min(max(factor_for_waits(variant), min(least, first)), max(most, first))
            self.play(replace(cue, line=with_waits_times(factor, cue.line)) for cue in cues)
            if not self._may_go_on():
                return

    def _shift_for(self, part: Part) -> int:
        """How far the live replica that has this part is from the one that the scenario names."""
        holder = self._gate.last_to_log.get(part.logged or "")
        if part.master_of is not None:
            holder = self._testbed.network.master_of(part.master_of)
        return 0 if holder is None else holder - part.replica

    def _may_go_on(self) -> bool:
        return not (self._run.is_over or self._run.obstacle)

    def _undo_round(self) -> None:
        """Ends the round's faults, moves its hosts back, and lets the controller come to rest."""
        lines, check = list(self._went_in.values()), self._testbed.target.check
        numbers, cues = count(self._next_number), []
        for group in undoing_of(lines, self._run.header.topology):
            cues += [*(Cue(line, next(numbers)) for line in group), Cue(SETTLE)]
        # A controller that is recovering may rightly miss a move, back or in the next round.
        if any(map(upsets, lines)) and any(line.do == "host-move" for line in lines):
            moves = (at for at, cue in enumerate(cues) if cue.line.do == "host-move")
            calm = replace(SETTLE, wait_s=CALM_IN_GRACES * check.grace_s)
            cues.insert(next(moves, len(cues)), Cue(calm))
        was_upset = any(KINDS[line.do].upsets for line in lines)
        if rest_s := max(check.warmup_s / 2, _REST_IN_GRACES * check.grace_s * was_upset):
            cues.append(Cue(replace(SETTLE, wait_s=rest_s)))
        self._gate.begin_round()
        self._cast.begin_round(0)
        self.play(cues)

    @property
    def _next_number(self) -> int:
        return max(self._went_in, default=-1) + 1

    def _for_next_round(self, cues: Sequence[Cue]) -> Sequence[Cue]:
        """No two inputs of a trace may have the same number."""
        numbers = count(self._next_number)
        return [cue if cue.number is None else replace(cue, number=next(numbers)) for cue in cues]

    def play(self, cues: Iterable[Cue]) -> None:
        """Plays a scenario's steps until they end or an invariant is violated.

        It reads the next group of inputs only when the network has become quiet after the last, so
        that the fuzzer can choose them from what it has seen.
        """
        for burst in _bursts_of(cues):
            self._run.begin_burst({it.number: it.line for it in burst if it.number is not None})
            self._gate.load((cue.line for cue in burst), self._testbed.poller.tick())
            for cue in burst:
                self._cast.look_around(cue)
                self._wait_for(cue)
                if not self._run.is_over:
                    self._put_in(cue)
                if self._run.is_over:
                    return

    def _wait_for(self, cue: Cue) -> None:
        testbed, gate = self._testbed, self._gate
        while not (self._run.is_over or gate.is_due(testbed.moment)):
            self._pass_time(cue, gate.wake_at_s - testbed.now_s)
        # What the gate has just freed comes before the line.
        if gate.orders.outcomes:
            testbed.tend()

    def _pass_time(self, cue: Cue, longest_s: float) -> None:
        self._testbed.run_once(longest_s)

    def _put_in(self, cue: Cue) -> None:
        line = self._cast.take(cue)
        # The record must say whom the line waited for, and "master" may be another by now.
        line = replace(line, after=self._gate.after)
        if line.after and line.within_s is None and not self._gate.was_triggered:
            awaited = describe_selector(line.after)
            self._testbed.recording.warn(f"a line waited in vain for {awaited}")
        self._gate.put_in(cue.number, line, cue.is_armed, self._cast.naming_for(cue))
        if cue.number is None:
            self._settle(cue, line)
        else:
            self._went_in[cue.number] = line
            self._run.apply(cue.number, line)
        self._gate.went(self._testbed.poller.tick())

    def _settle(self, cue: Cue, line: Line) -> None:
        self._run.settle(line, is_last=cue.is_last)
        self._write_out()

    def _write_out(self) -> None:
        """Writes older records to the trace file, to free their memory.

        The records of the latest group of inputs are kept, since the fuzzer learns from them.
        """
        recording = self._testbed.recording
        recording.write_before(self._burst_began_at)
        self._burst_began_at = recording.next_position


def _bursts_of(cues: Iterable[Cue]) -> Iterator[list[Cue]]:
    burst: list[Cue] = []
    for cue in cues:
        burst.append(cue)
        if cue.number is None:
            yield burst
            burst = []
