"""Which machines have had workers lately, and whose work has passed its checks. No I/O.

Some tasks must run on different machines, such as a replay and the check of its log (see
audits.py). Such a task waits until there is a second machine. If the operator trusts one machine,
as under `winnow up`, it does not wait: the rule falls back to "not on the same worker", and with
one worker it lapses. Machines that have joined with one token are one *voice*, and count as one.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Sequence

from winnow.farm.messages import Place, machine_of
from winnow.farm.scheduling.health.workers import WorkerHealth

# Workers vanish for a moment when they restart or change coordinators, and the rules must not
# lapse for that. After a real loss, a task may wait this long for a worker that will not come.
REMEMBERED_S = 20.0
# After one of a machine's logs has passed a check, its replays are believed unchecked for this
# long, unless they are for a certificate.
TRUSTED_FOR_S = 600.0
# After one of its files was rejected, all coordinators check all its logs for up to this long.
DOUBTED_FOR_S = 60.0
# How many workers a bulletin names. No rule needs more than three, but a job may distrust a few.
_TOLD_OF = 6
MACHINES_TO_CERTIFY = 3


def sample_of(places: Sequence[Place]) -> list[Place]:
    """A few of these workers, from as many different voices and machines as possible."""
    one_of_each_machine, turns = {place.machine: place for place in places}, Counter[str]()

    def turn_of(place: Place) -> int:
        turns[place.voice] += 1
        return turns[place.voice]

    spread = sorted(one_of_each_machine.values(), key=turn_of)
    return list(dict.fromkeys([*spread[:_TOLD_OF], *places[:_TOLD_OF]]))


class Census:
    def __init__(self) -> None:
        self.trusts_one_machine = False
        self.revoked: Collection[str] = ()  # machines, by an operator
        self.health = WorkerHealth()
        self._seen_s: dict[Place, float] = {}
        self.trusted_elsewhere: Collection[str] = ()  # the other coordinators' `trusted_here`
        self._passed_s: dict[str, float] = {}  # by machine; -inf if its latest file was rejected
        self.doubted_elsewhere: Collection[str] = ()
        self._rejected_s: dict[str, float] = {}  # by machine, unless a later file has passed
        self._counts: dict[tuple[str, frozenset[str]], int] = {}  # since the last `note`
        self._failed: set[Place] = set()
        self._now_s = 0.0

    @property
    def trusted_here(self) -> list[str]:
        return [it for it, at_s in self._passed_s.items() if self._now_s - at_s < TRUSTED_FOR_S]

    @property
    def doubted_here(self) -> list[str]:
        return [it for it, at_s in self._rejected_s.items() if self._now_s - at_s < DOUBTED_FOR_S]

    def is_trusted(self, place: Place) -> bool:
        """A machine earns trust once, for all its workers and with all the coordinators. It loses
        it in the same way.
        """
        if place.machine in self.doubted_elsewhere:
            return False
        passed_s = self._passed_s.get(place.machine)
        if passed_s is not None and self._now_s - passed_s < TRUSTED_FOR_S:
            return True
        return passed_s != -math.inf and place.machine in self.trusted_elsewhere

    def has_failed(self, place: Place) -> bool:
        """Whether the latest check of this worker's files found a fault."""
        return place in self._failed

    def note_audit(self, maker: Place, *, has_passed: bool) -> None:
        self._passed_s[maker.machine] = self._now_s if has_passed else -math.inf
        if has_passed:
            self._failed.discard(maker)
            self._rejected_s.pop(maker.machine, None)
        else:
            self._failed.add(maker)
            self._rejected_s[maker.machine] = self._now_s

    def note(self, places: Iterable[Place], now_s: float) -> None:
        """Notes that these workers are alive now, and forgets any not seen for REMEMBERED_S."""
        self._now_s = self.health.now_s = now_s
        self._counts.clear()
        self._seen_s |= dict.fromkeys(places, now_s)
        self._seen_s = {
            place: at_s for place, at_s in self._seen_s.items() if now_s - at_s < REMEMBERED_S
        }

    def full(
        self, used: Sequence[Place], most_each: int, needed: int, shunned: Collection[str]
    ) -> frozenset[str]:
        """The machines that may have no more of a set of tasks that must be spread over several.

        `used` has the worker of each such task so far, and a machine may have `most_each` of them.
        If the operator trusts one machine and the farm has fewer than `needed`, workers are counted
        in place of machines. With too few workers as well, nobody is barred. Faulty workers, named
        in `shunned`, do not count towards `needed`.
        """
        if len(used) < most_each:
            return frozenset()
        for kind in ("voice", "machine", "worker"):
            has_enough = self._count(kind, shunned) >= needed
            if has_enough or not self.trusts_one_machine:
                counts = Counter(getattr(place, kind) for place in used)
                return frozenset(name for name, count in counts.items() if count >= most_each)
        return frozenset()

    def can_spread(self, tasks: int, shunned: Collection[str]) -> bool:
        """Whether `full` keeps so many tasks apart, or lets that rule lapse on a tiny farm."""
        return not self.trusts_one_machine or self._count("worker", shunned) >= tasks

    def _count(self, kind: str, shunned: Collection[str]) -> int:
        """How many voices, machines or workers are known, other than those in `shunned`."""
        key = kind, frozenset(shunned)
        if key not in self._counts:
            places = (place for place in self._seen_s if not place.is_among(shunned))
            self._counts[key] = len({getattr(place, kind) for place in places})
        return self._counts[key]

    def can_do_without(self, shunned: Collection[str]) -> bool:
        """Whether, without the workers in `shunned`, enough machines are left to certify
        a result.
        """
        return self._count("voice", shunned) >= (
            1 if self.trusts_one_machine else MACHINES_TO_CERTIFY
        )

    def dispensable_among(self, names: Collection[str]) -> frozenset[str]:
        """All these machines and workers, if the farm can do without them. Failing that, only the
        workers, or else none.
        """
        workers = [name for name in names if machine_of(name) != name]
        return frozenset(next((some for some in (names, workers) if self.can_do_without(some)), ()))

    def shortage(self) -> str:
        """A warning for the operator if too few machines have workers, and otherwise empty."""
        if self.trusts_one_machine or self.can_do_without(()):
            return ""
        return (
            f"No result can be certified until {MACHINES_TO_CERTIFY} machines have workers. Add"
            " some, or set `trust_one_machine` in coordinator.json. Machines that joined with one"
            " token count as one."
        )

    @property
    def machines(self) -> set[str]:
        return {place.machine for place in self._seen_s}

    def machines_but(self, machine: str) -> set[str]:
        return self.machines - {machine}

    def all_but(self, wanted: Place) -> frozenset[str]:
        """The names that bar every known worker but one from a task."""
        beside = {place.worker for place in self._seen_s if place.machine == wanted.machine}
        return frozenset(self.machines_but(wanted.machine) | beside - {wanted.worker})

    def may_have_others_than(self, shunned: Collection[str]) -> bool:
        """Whether work could go to a worker that is not in `shunned`, now or once it is back.

        A farm needs three machines. If fewer are known, the others may be paused or cut off.
        """
        known = self.machines.union(map(machine_of, shunned))
        are_few = len(known) < MACHINES_TO_CERTIFY and not self.trusts_one_machine
        return are_few or self.has_others_than(shunned)

    def has_others_than(self, shunned: Collection[str]) -> bool:
        return any(not place.is_among(shunned) for place in self._seen_s)
