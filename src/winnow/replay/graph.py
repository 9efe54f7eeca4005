"""The causal graph of a replay. Its nodes are the kept inputs, and classes of events.

A class of events is named by its *fingerprint*: a description that gives its sender, receiver and
kind, and leaves out all that differs from run to run, such as xids, terms and cookies.

An edge says that one node goes before another. It says all of that itself, so it can be kept,
dropped or added whatever else a candidate keeps, and be written in a scenario as it stands:

    Edge("after", line=7, since=5, first=UPDATE, seconds=0.04)
        input 7 waits until an update has been sent since input 5, for 0.04 s at most
    Edge("before", line=7, since=5, then=ACK, seconds=0.06)
        from input 5 on, acks are held until input 7 is in
    Edge("race", line=7, since=7, first=VOTE, then=ACK, seconds=0.02)
        from input 7 on, acks are held until a vote has been delivered
    Edge("late", line=7, since=5, then=ACK, seconds=0.3, is_at_settle=True)
        from input 5 on, acks are held until 0.3 s after the last input of that burst
    Edge("election", line=7, first=WON_BY_1, then=TIMERS, seconds=0.4)
        0.4 s after input 7, replica 1's timer fires, and before that nobody's does
    Edge("ending", line=END, since=7, seconds=2.4)
        the run ends no sooner than 2.4 s after input 7

Inputs have their numbers in the original trace, and so do replicas.
"""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct, msgpack
from msgspec.structs import force_setattr

from winnow.trace.scenarios.lines import Selector

# In place of an input's number: the end of the run.
END = -1
START = -2  # and this is the start of the controller, before any input

# The rule that made an edge. Each is a function of that name in derive/, but for "gap", which is
# time that the search has asked for.
Rule = Literal[
    "aim", "after", "before", "race", "late", "wait", "pace", "ending", "gap", "election"
]


class Edge(Struct, frozen=True, array_like=True, cache_hash=True):
    rule: Rule
    line: int  # an input, or END
    since: int | None = None  # the input to count from; None is the line before, whatever it is
    first: Selector | None = None
    then: Selector | None = None
    seconds: float = 0.0  # with no event, the time to wait; with one, how long to wait for it
    is_at_settle: bool = False  # the line is the settle that ends the burst of input `line`

    def __post_init__(self) -> None:
        # An int would be a float once it had been sent somewhere, and give another identity.
        force_setattr(self, "seconds", round(float(self.seconds), 4))


def sorted_edges(edges: Iterable[Edge]) -> tuple[Edge, ...]:
    """Sorts timing constraints and removes repeats, so that equal sets give equal hashes."""
    return tuple(sorted(set(edges), key=lambda each: (each.line, msgpack.encode(each))))
