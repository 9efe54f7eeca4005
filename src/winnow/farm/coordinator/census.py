"""Which machines have had workers lately, and whose work has passed its checks. No I/O.

Some tasks must run on different machines, such as a replay and the check of its log (see
audits.py). Such a task waits until there is a second machine. If the operator trusts one machine,
as under `winnow up`, it does not wait: the rule falls back to "not on the same worker", and with
one worker it lapses.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Sequence

from winnow.farm.messages import Place, machine_of

# Workers vanish for a moment when they restart or change coordinators, and the rules must not
# lapse for that. After a real loss, a task may wait this long for a worker that will not come.
REMEMBERED_S = 20.0
# After one of a worker's logs has passed a check, its replays are believed unchecked for this long,
# unless they are for a certificate.
TRUSTED_FOR_S = 600.0
# How many workers a bulletin names. No rule needs more than three, but a job may distrust a few.
_TOLD_OF = 6
MACHINES_TO_CERTIFY = 3
# All jobs avoid a worker for this long after a hang that may have been its job's fault. Once it is
# known to be the worker's, they do for as long as it lasted, and twice as long each further time.
_HANG_IN_DOUBT_S = 300.0
_LONGEST_BENCHED_S = 86_400.0


def sample_of(places: Iterable[Place]) -> list[Place]:
    """A few of these workers, from as many different machines as possible."""
    every = list(dict.fromkeys(places))
    one_of_each_machine = list({place.machine: place for place in every}.values())
    return list(dict.fromkeys(one_of_each_machine[:_TOLD_OF] + every[:_TOLD_OF]))


class Census:
    def __init__(self) -> None:
        self.trusts_one_machine = False
        self.revoked: Collection[str] = ()  # machines, by an operator
        self.hung_elsewhere: set[str] = set()  # the other coordinators' `hung_here`
        self._seen_s: dict[Place, float] = {}
        self._passed_s: dict[Place, float] = {}
        self._hung_until_s: dict[str, float] = {}  # these two by worker
        self._hangs_in_a_row: Counter[str] = Counter()
        self._now_s = 0.0
        self._callers: Sequence[Sequence[str]] = ()
        self._calling: set[str] | None = None  # with their machines, once somebody has asked

    def is_trusted(self, place: Place) -> bool:
        return self._now_s - self._passed_s.get(place, -math.inf) < TRUSTED_FOR_S

    def has_failed(self, place: Place) -> bool:
        """Whether the latest check of this worker's files found a fault."""
        return self._passed_s.get(place) == -math.inf

    def note_audit(self, maker: Place, *, has_passed: bool) -> None:
        self._passed_s[maker] = self._now_s if has_passed else -math.inf

    @property
    def hung(self) -> set[str]:
        """The workers that jobs should do without, if they can, since a task has hung there."""
        return self.hung_here | self.hung_elsewhere

    @property
    def hung_here(self) -> set[str]:
        return {worker for worker, until_s in self._hung_until_s.items() if self._now_s < until_s}

    def doubt_for_a_hang(self, place: Place) -> None:
        until_s = self._hung_until_s.get(place.worker, -math.inf)
        self._hung_until_s[place.worker] = max(until_s, self._now_s + _HANG_IN_DOUBT_S)

    def blame_for_a_hang(self, place: Place, hung_s: float) -> None:
        benched_s = hung_s * 2 ** min(self._hangs_in_a_row[place.worker], 20)
        self._hung_until_s[place.worker] = self._now_s + min(benched_s, _LONGEST_BENCHED_S)
        self._hangs_in_a_row[place.worker] += 1

    def note_success(self, place: Place) -> None:
        self._hung_until_s.pop(place.worker, None)
        self._hangs_in_a_row.pop(place.worker, None)

    def note(self, places: Iterable[Place], now_s: float) -> None:
        """Notes that these workers are alive now, and forgets any not seen for REMEMBERED_S."""
        self._now_s = now_s
        self._seen_s |= dict.fromkeys(places, now_s)
        self._seen_s = {
            place: at_s for place, at_s in self._seen_s.items() if now_s - at_s < REMEMBERED_S
        }

    def note_callers(self, callers: Sequence[Sequence[str]]) -> None:
        """Notes the names of all the workers that call each coordinator, sound or not."""
        self._callers, self._calling = callers, None

    def is_calling(self, machine_or_worker: str) -> bool:
        if self._calling is None:
            workers = {name for names in self._callers for name in names}
            self._calling = workers | set(map(machine_of, workers))
        return machine_or_worker in self._calling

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
        present = [place for place in self._seen_s if place.worker not in shunned]
        for kind in ("machine", "worker"):
            has_enough = len({getattr(place, kind) for place in present}) >= needed
            if has_enough or not self.trusts_one_machine:
                counts = Counter(getattr(place, kind) for place in used)
                return frozenset(name for name, count in counts.items() if count >= most_each)
        return frozenset()

    def can_spread(self, tasks: int, shunned: Collection[str]) -> bool:
        """Whether `full` keeps so many tasks apart, or lets that rule lapse on a tiny farm."""
        workers = {place.worker for place in self._seen_s if place.worker not in shunned}
        return not self.trusts_one_machine or len(workers) >= tasks

    def can_do_without(self, shunned: Collection[str]) -> bool:
        """Whether, without the workers in `shunned`, enough machines are left to certify
        a result.
        """
        machines = {place.machine for place in self._seen_s if not place.is_among(shunned)}
        return len(machines) >= (1 if self.trusts_one_machine else MACHINES_TO_CERTIFY)

    def shortage(self) -> str:
        """A warning for the operator if too few machines have workers, and otherwise empty."""
        if self.trusts_one_machine or self.can_do_without(()):
            return ""
        return (
            f"No result can be certified until {MACHINES_TO_CERTIFY} machines have workers. Add"
            " some, or set `trust_one_machine` in coordinator.json."
        )

    def machines_but(self, machine: str) -> set[str]:
        return {place.machine for place in self._seen_s} - {machine}

    def all_but(self, wanted: Place) -> frozenset[str]:
        """The names that bar every known worker but one from a task."""
        beside = {place.worker for place in self._seen_s if place.machine == wanted.machine}
        return frozenset(self.machines_but(wanted.machine) | beside - {wanted.worker})

    def has_others_than(self, shunned: Collection[str]) -> bool:
        return any(not place.is_among(shunned) for place in self._seen_s)
