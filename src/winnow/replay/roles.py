"""Says which replica of a replay stands for which replica of the recording. No I/O.

The first election is left to chance. If replica 0 was master in the recording and replica 2 is now,
a fault that was aimed at 0 hits 2. A replica that an input has touched keeps its part if it can, so
that a recovery reaches the replica that failed. The others take theirs in the order of their
numbers. If the controller has no single master, all numbers are shifted so that the plan's `Part`
falls to the right replica. A variant of the replay rotates those that no role decides.

A store beside the controllers holds elections of its own. If a state pattern says who has won, the
faults of that store follow its leader in the same way, whoever is master of the switches.
"""

from collections import deque
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping

from msgspec.structs import replace

from winnow.testbed.gate.player import Cue
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, RECOVERY_OF, subject_of
from winnow.trace.scenarios.lines import Line, ReplicaName
from winnow.trace.scenarios.selecting import Renaming, renamed_line
from winnow.trace.targets.target import Target


def with_roles(cues: Iterable[Cue], target: Target) -> Iterator[Cue]:
    """Marks each input that is aimed at a data store's leader or followers, so that a replay picks
    its replica by who leads that store, and not by who is master of the switches.
    """
    role_of = {state.process: state.name for state in target.states if state.is_role}
    failures: dict[Hashable, Cue] = {}  # in force
    for cue in cues:
        line = cue.line
        # One of the target's own inputs may name the process in an argument.
        named = (line.process, *(value for _, value in line.arguments or ()))
        role = next((role_of[name] for name in named if name in role_of), None)
        if role is None and target.openflow.own_switches:
            # No master can be seen, so the replica is known by whatever it was leader of.
            held = [name for name, holder in cue.leaders.items() if holder == line.replica]
            role = next(iter(held or cue.leaders), None)
        # All that is done to a replica during an outage must reach the same one.
        earlier = (each.role for each in failures.values() if each.line.replica == line.replica)
        role = next(earlier, role)
        is_of_a_replica = line.replica in range(target.replicas)
        cue = replace(cue, role=role if is_of_a_replica and role in cue.leaders else None)
        if line.do in RECOVERY_OF and line.replica is not None:
            failures[subject_of(line)] = cue
        elif line.do in FAILURE_OF:
            failures.pop(subject_of(line), None)
        yield cue


class _Cast:
    """One mapping from the replicas of the recording to those of the replay."""

    def __init__(self, replicas: int, rotation: int) -> None:
        self.live = _rotated(range(replicas), rotation)  # by recorded number
        self._rotation = rotation
        self._touched: list[int] = []  # recorded numbers, the latest last

    def number_of(self, name: ReplicaName) -> int:
        """The live replica that stands for a recorded one.

        A machine that is no replica, such as a hypervisor, always stands for itself.
        """
        assert isinstance(name, int)
        return self.live[name] if name < len(self.live) else name

    def touch(self, recorded: int) -> None:
        self._touched = [*(each for each in self._touched if each != recorded), recorded]

    def follow(self, recorded: int | None, live: int | None, out: set[ReplicaName | None]) -> None:
        """Changes the mapping so that the live leader stands for the recorded leader.

        `out` has the live replicas that a fault has cut off just now.
        """
        if recorded is None or live is None or self.live[recorded] == live:
            return
        # A leader that is cut off is about to be replaced, in one run or the other.
        if live in out or self.live[recorded] in out:
            return
        cast = {recorded: live}
        latest_first = self._touched[::-1]
        for each in sorted(latest_first, key=lambda each: self.live[each] not in out):
            if each not in cast and self.live[each] not in cast.values():
                cast[each] = self.live[each]
        numbers = range(len(self.live))
        free = iter(_rotated(set(numbers) - set(cast.values()), self._rotation))
        self.live = [cast[each] if each in cast else next(free) for each in numbers]


def _rotated(numbers: Iterable[int], places: int) -> list[int]:
    turned = deque(sorted(numbers))
    turned.rotate(-places)
    return list(turned)


class Roles:
    def __init__(
        self,
        replicas: int,
        live_master: Callable[[], int | None],
        live_leaders: Callable[[], Mapping[str, int]] = dict,
    ) -> None:
        self._live_master = live_master
        self._live_leaders = live_leaders
        self._replicas = replicas
        self.begin_round(0)

    def begin_round(self, rotation: int, shift: int = 0) -> None:
        self.rotation = rotation
        self._controllers = _Cast(self._replicas, rotation + shift)
        self._stores = _Cast(self._replicas, rotation)
        self._failures: dict[Hashable, Line] = {}  # in force, by recorded subject, as they went in

    def number_of(self, name: ReplicaName) -> int:
        return self._controllers.number_of(name)

    @property
    def cast(self) -> tuple[int, ...]:
        """For each replica of the recording, the number of the live replica that stands for it."""
        return tuple(self._controllers.live)

    def naming_for(self, cue: Cue) -> Renaming:
        return (self._stores if cue.role else self._controllers).number_of

    def look_around(self, cue: Cue) -> None:
        out = {each.replica for each in self._failures.values() if KINDS[each.do].cuts_off}
        self._controllers.follow(cue.master, self._live_master(), out)
        if cue.role:
            self._stores.follow(cue.leaders[cue.role], self._live_leaders().get(cue.role), out)

    def take(self, cue: Cue) -> Line:
        self.look_around(cue)
        recorded, cast = cue.line, self._stores if cue.role else self._controllers
        line = renamed_line(replace(recorded, orderings=()), cast.number_of)
        if not isinstance(recorded.replica, int) or recorded.replica >= len(cast.live):
            return line
        if recorded.do in FAILURE_OF:
            failure = self._failures.pop(subject_of(recorded), line)
            line = replace(line, replica=failure.replica, peer=failure.peer)
        elif recorded.do in RECOVERY_OF:
            self._failures[subject_of(recorded)] = line
        cast.touch(recorded.replica)
        return line
