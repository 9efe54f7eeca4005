"""Keeps the one order in which jobs get workers, and give them up. No I/O.

Every job has a place in one tree (`Claim.branch`):

    team > urgent or normal > fuzzing, replays or searches > night or group > lane > job

Each branch has an *account*: its share of the workers, how many it has, and the worker-seconds that
it is owed. Two jobs are compared where their branches part. The branch that is further behind its
share gets the next free worker, and the one that is further ahead gives one up (victims.py).

Say that team a has 60 jobs and team b has one. Whenever team b is behind, its job goes first,
however long each of the 60 has waited. A job that ends leaves its debt to its branches, so a stream
of short jobs gets no more than one long job would.

An account is behind by the seconds that its share would need to make up what it is owed. That grows
as fast for a small share as for a large one, so every branch that waits comes first in the end.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from statistics import median

from winnow.farm.scheduling.claims import LEAST_COST_S, Branch, Claim, behind_s

KIND, JOB = 2, 5  # two levels of the tree. At the first, fuzzing parts from the other jobs


@dataclass(eq=False, slots=True)
class BranchAccount:
    """The sum of a branch's claims."""

    share: float = 0.0
    running: int = 0
    owed_s: float = 0.0
    cost_s: float = 0.0  # of a usual task
    behind_s: float = 0.0
    # What it is owed apart from its claims. Each coordinator keeps this for itself.
    carried_s: float = 0.0

    def count_running(self, change: int) -> None:
        self.running += change
        self.behind_s = behind_s(self.owed_s, self.share, self.running, self.cost_s)


# A claim is the account of a group or a lane that has no other.
Holder = BranchAccount | Claim


class Accounts:
    def __init__(self) -> None:
        self._accounts: dict[Branch, BranchAccount] = {}
        self._above: dict[str, tuple[BranchAccount, ...]] = {}  # by claim, from its team down
        self._owed_s: dict[str, float] = {}  # by claim, at the last count

    def add_up(self, claims: Sequence[Claim], kept: float) -> None:
        """Counts every branch anew. Debts have faded to the part `kept` since the last count."""
        owed_s = {claim.key: claim.owed_s for claim in claims}
        for key in self._owed_s.keys() - owed_s.keys():
            for account in self._above.get(key, ()):
                account.carried_s += self._owed_s[key]
        for account in self._accounts.values():
            account.carried_s *= kept
        before, self._accounts, self._above, self._owed_s = self._accounts, {}, {}, owed_s
        self._add_up([(claim.branch, claim) for claim in claims], (), before)

    def _add_up(
        self,
        claims: list[tuple[Branch, Claim]],
        above: tuple[BranchAccount, ...],
        before: dict[Branch, BranchAccount],
    ) -> None:
        level, branches = len(above), defaultdict(list)
        for each in claims:
            branches[each[0][: level + 1]].append(each)
        siblings = {}
        for branch, members in branches.items():
            if level > KIND and (len(members) == 1 or level == JOB):
                self._above.update((claim.key, above) for _, claim in members)
                continue
            account = siblings[branch] = before.get(branch) or BranchAccount()
            _sum_into(account, [claim for _, claim in members])
            self._add_up(members, (*above, account), before)
        self._accounts |= siblings
        if level <= KIND and (new := siblings.keys() - before.keys()):
            # Time that no job got is owed to all who were there, and must not hold up a newcomer.
            old = (siblings[branch] for branch in siblings.keys() - new)
            lags_s = [it.owed_s / it.share for it in old if it.share]
            for branch in new:
                account = siblings[branch]
                account.carried_s = max(median(lags_s or [0]), 0) * account.share

    def above(self, claim: Claim) -> tuple[BranchAccount, ...]:
        """The accounts of the claim's branches, from its team down, as far as they are known."""
        if (above := self._above.get(claim.key)) is None:
            branch = claim.branch
            found = (self._accounts.get(branch[: level + 1]) for level in range(JOB))
            above = self._above[claim.key] = tuple(filter(None, found))
        return above

    def forget(self) -> None:
        for account in self._accounts.values():
            account.carried_s = 0.0

    def lag_of_branch_s(self, claim: Claim) -> float:
        """How far the jobs beside a new claim are all behind, which it need not catch up with."""
        above = self.above(claim)
        is_known = len(above) > KIND and above[-1].share
        return max(above[-1].owed_s / above[-1].share, 0) if is_known else 0

    def holder(self, claim: Claim, level: int) -> Holder:
        above = self.above(claim)
        return above[level] if level < len(above) else claim

    def parting(self, one: Claim, other: Claim) -> int:
        """The level of the tree at which the branches of two claims part."""
        level = 0
        for own, others in zip(self.above(one), self.above(other), strict=False):
            if own is not others:
                break
            level += 1
        return level

    def count_running(self, claim: Claim, speculative: bool, change: int) -> None:
        if speculative:
            claim.spare_running += change
            return
        claim.running += change
        for account in self.above(claim):
            account.count_running(change)

    def need(self, claim: Claim) -> tuple[float, ...]:
        """A sort key that is highest for the job that should have the next free worker."""
        behind = [account.behind_s for account in self.above(claim)]
        return claim.precedence, claim.overdue_s, *behind, claim.behind_s

    def must_yield(self, claim: Claim, other: Claim | None) -> bool:
        """Whether a free worker should go to the other job although it is ready to serve this one.

        To change jobs costs the time to load a trace, so the other must be clearly further behind.
        """
        if other is None:
            return False
        level = self.parting(claim, other)
        own_s = self.holder(claim, level).behind_s + claim.stay_s
        others_s = self.holder(other, level).behind_s
        own = claim.precedence, claim.overdue_s, own_s
        return (other.precedence, other.overdue_s, others_s) > own


def _sum_into(account: BranchAccount, claims: list[Claim]) -> None:
    share, running, owed_s, work_s = 0.0, 0, account.carried_s, 0.0
    for claim in claims:
        share += claim.share
        running += claim.running
        owed_s += claim.owed_s
        work_s += claim.share * claim.cost_s
    account.share, account.running, account.owed_s = share, running, owed_s
    account.cost_s = work_s / share if share else LEAST_COST_S
    account.count_running(0)
