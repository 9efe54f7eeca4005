"""Files a pile under an earlier one of which it is a variant. No I/O.

Results come in the ledger's order, which is the same for everyone, and each pile is judged once, at
its first. So a pile that has been listed as a bug stays one. A bug stands for the plainest of its
piles, and a new pile joins it by being a variant of that, or plainer still. Two causes that merely
occur together in some large result therefore stay two bugs.
"""

from collections import defaultdict

from winnow.report.gist import Gist

# Of the bugs with one harm, only the plainest take variants, or filing would take quadratic time.
MOST_OPEN = 8


class Variants:
    def __init__(self) -> None:
        self._filed_under: dict[str, str] = {}
        self._without_gist: set[str] = set()  # such as those from a version that had none
        # By group and harm: the plainest gist of each bug that takes variants, the smallest first.
        self._open: dict[tuple[str, str], dict[str, Gist]] = defaultdict(dict)

    def take_result(self, pile: str, group: str, gist: Gist | None) -> None:
        if pile not in self._filed_under:
            self._filed_under[pile] = self._bug_for(group, gist) or pile
            self._without_gist.add(pile)
        if gist and pile in self._without_gist:
            self._without_gist.remove(pile)
            bugs, bug = self._open[group, gist.harm], self._filed_under[pile]
            if bugs.setdefault(bug, gist).is_variant_of(gist):
                bugs[bug] = gist
            self._open[group, gist.harm] = dict(sorted(bugs.items(), key=_size)[:MOST_OPEN])

    def under(self, pile: str) -> str:
        """Itself, if it is under no other."""
        return self._filed_under.get(pile, pile)

    def _bug_for(self, group: str, gist: Gist | None) -> str | None:
        if gist is not None:
            for bug, plainest in self._open[group, gist.harm].items():
                if gist.is_variant_of(plainest) or plainest.is_variant_of(gist):
                    return bug
        return None


def _size(bug_and_gist: tuple[str, Gist]) -> int:
    return sum(map(len, bug_and_gist[1].steps))
