"""The phases of one replica, as the switches see it. No I/O.

A silent replica may be loading, standing by or deadlocked, and its phase says which to assume:

    STARTING ------------- accepts ---------------------------> UP
    RESTARTING --accepts--> LOADING --speaks, or times out----> UP
        |                    ^    |                             ^
    times out --> OVERDUE ---+    +--stands by--> STANDING_BY --+ speaks

In every phase, its process may end, and it is then RESTARTING. Its first start has no LOADING,
since the run does not begin until the network has settled.
"""

from enum import Enum, auto


class Phase(Enum):
    STARTING = auto()
    RESTARTING = auto()  # it is down, or has yet to listen again
    OVERDUE = auto()  # it has had all of `startup` to listen, and gets no more
    LOADING = auto()  # it listens again, and `grace` waits until it speaks
    STANDING_BY = auto()  # it listens again, and need never speak
    UP = auto()


class Sign(Enum):
    ACCEPTS = auto()  # a switch's connection
    SPEAKS = auto()  # to a switch
    STANDS_BY = auto()  # another replica could serve the switches in its place
    TIMES_OUT = auto()  # it has had all of `startup`, with no fault in its way
    ENDS = auto()


# A sign that has no row here leaves the phase as it is.
_NEXT = {
    (Phase.STARTING, Sign.ACCEPTS): Phase.UP,
    (Phase.RESTARTING, Sign.ACCEPTS): Phase.LOADING,
    (Phase.RESTARTING, Sign.TIMES_OUT): Phase.OVERDUE,
    (Phase.OVERDUE, Sign.ACCEPTS): Phase.LOADING,
    (Phase.LOADING, Sign.SPEAKS): Phase.UP,
    (Phase.LOADING, Sign.TIMES_OUT): Phase.UP,
    (Phase.LOADING, Sign.STANDS_BY): Phase.STANDING_BY,
    (Phase.STANDING_BY, Sign.SPEAKS): Phase.UP,
    **{(phase, Sign.ENDS): Phase.RESTARTING for phase in Phase},
}
_LISTENING = (Phase.UP, Phase.LOADING, Phase.STANDING_BY)


class ReplicaHealth:
    def __init__(self) -> None:
        self.phase = Phase.STARTING
        self._loaded_for_s = 0.0
        # Both are learned from how the replicas first started.
        self.may_stand_by = False  # whether it may rightly leave its switches to another replica
        self.may_greet_only = False  # whether it may do so even after it has spoken to them

    @property
    def has_listened(self) -> bool:
        return self.phase in _LISTENING

    def saw(self, sign: Sign) -> None:
        self.phase = _NEXT.get((self.phase, sign), self.phase)
        if sign is Sign.ENDS:
            self._loaded_for_s = 0.0

    def loaded_for(self, passed_s: float, startup_s: float) -> None:
        self._loaded_for_s += passed_s
        if self._loaded_for_s >= startup_s:
            self.saw(Sign.TIMES_OUT)
