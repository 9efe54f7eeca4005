"""How a running store finds out that it has gone back in time, as a reverted VM does.

Its disk, its memory and perhaps its clocks were put back together, so it has forgotten writes that
it vouched for, and nothing in it says so. But the other stores were not put back. Stores greet each
other several times a second, and each greeting says what its sender remembers of the others. Say
that store3 is saved when its clock reads 100, runs on until 160, and is then reverted. It finds out
in one of these ways:

1. Its clock has kept real time, so it sees that it stood still from 100 to 160. That may have been
   a mere pause, but the stores that it meets cannot always tell, so it assumes the worst.
2. Its clock is back at 100, so the clock of each peer that it knew seems to have leapt ahead.
3. A peer remembers a greeting that store3 never sent, or a meeting that store3 has forgotten.

A peer that has restarted, or has long been out of touch, is a *stranger*, whose clock proves
nothing. So a store takes up with a stranger only while three peers answer it. A write that it has
forgotten is missing from two other stores at most, so one that has it is among the three.

Two stores count as in touch only once each has answered a recent greeting of the other, and neither
is a stranger to the other. So a store that has gone back has read the evidence before anyone relies
on it.

The voters need none of this to bear one revert of any length (see quorum.py). It lets them bear two
long ones at once, or one beside a bad disk.
"""

from msgspec import Struct

# A peer counts as in touch only if it has heard a greeting that we sent within this time. If this
# machine stands still for longer, it may have been reverted meanwhile.
LAPSE_S = 3.0
# Greetings are this far apart at most, when all is well.
SLACK_S = 1.0
# How much the rates of two clocks may differ. A larger difference is mistaken for a revert, which
# only costs the store a needless restart.
DRIFT = 0.01
# After this long out of touch, the drift could hide a leap of over a second.
STRANGER_AFTER_S = SLACK_S / DRIFT
PEERS_FOR_A_STRANGER = 3

# The decree and number of the epoch in which a store caught up, and how far that had got.
Run = tuple[int, int, int]


class WentBackError(Exception):
    """This store may have forgotten writes that it acknowledged."""


class Stamp(Struct, frozen=True, order=True, array_like=True):
    """When a store sent a heartbeat: in which of its runs, and at what time on its clock."""

    run: Run
    clock_s: float  # monotonic


class Greeting(Struct, frozen=True, array_like=True):
    """The heartbeat that a store sends the others several times a second.

    It repeats the heartbeats last heard from them, so that a store whose VM was reverted to a
    snapshot can notice that.
    """

    stamp: Stamp
    echoes: dict[str, Stamp]  # each peer's last greeting
    memories: dict[str, Stamp]  # the last from each peer that showed it to be in touch
    acquaintances: frozenset[str]  # the peers that are no strangers to it
    age_s: float  # of its run


class Witnesses:
    """Detects, from the stores' heartbeats, that this store was reverted to an earlier state.

    It remembers the heartbeats that this store has sent and heard. It does no I/O.
    """

    def __init__(self, name: str, run: Run, now_s: float) -> None:
        self._name = name
        self._run = run
        self._began_at_s = self._greeted_at_s = self._ticked_at_s = now_s
        self._standstill_s = 0.0
        self._echoes: dict[str, Stamp] = {}
        self._memories: dict[str, Stamp] = {}
        # Greetings can overtake each other, so a peer's last one may be from its run before.
        self._heard_runs: set[tuple[str, Run]] = set()
        # Of each peer: a greeting that it sent, and the one of ours that it had heard by then.
        self._exchanges: dict[str, tuple[Stamp, Stamp]] = {}
        self._acquaintances: set[str] = set()
        self._met_at_s: dict[str, float] = {}  # when each peer last came as a stranger

    def tick(self, now_s: float) -> None:
        """Notes that this machine runs. Any thread may call it, so that a store that only waits for
        its disk does not seem to have stood still.
        """
        if (gap_s := now_s - self._ticked_at_s) > LAPSE_S:
            self._standstill_s = gap_s
        self._ticked_at_s = max(self._ticked_at_s, now_s)

    def greet(self, now_s: float) -> Greeting:
        """Makes this store's next heartbeat, or raises WentBackError."""
        self.refuse_a_standstill(now_s)
        self._greeted_at_s = now_s
        return Greeting(
            stamp=Stamp(self._run, now_s),
            echoes=dict(self._echoes),
            memories=dict(self._memories),
            acquaintances=frozenset(self._acquaintances),
            age_s=now_s - self._began_at_s,
        )

    def hear(self, peer: str, greeting: Greeting, now_s: float) -> bool:
        """Takes another store's heartbeat, and returns whether that store counts as in touch.

        Raises WentBackError if this store may have been reverted to an earlier state, as a restored
        VM is.
        """
        self.refuse_a_standstill(now_s)
        if self._remembers_more(peer, greeting):
            raise WentBackError(f"{peer} remembers more of it than it does itself")
        if (leap_s := self._leap_s(peer, greeting.stamp, now_s)) > SLACK_S:
            raise WentBackError(f"its clock has lost {leap_s:.0f} s against that of {peer}")
        if self._is_a_stranger(peer, greeting.stamp, now_s):
            self._acquaintances.discard(peer)
            self._met_at_s[peer] = now_s
        self._echoes[peer] = greeting.stamp
        self._heard_runs.add((peer, greeting.stamp.run))
        echo = greeting.echoes.get(self._name)
        if echo is None or echo.run != self._run or now_s - echo.clock_s > LAPSE_S:
            return False
        if peer not in self._exchanges and self._has_begun_with_us(greeting, now_s):
            self._acquaintances.add(peer)
        self._exchanges[peer] = (greeting.stamp, echo)
        if len(self._peers_that_answered(self._met_at_s[peer])) >= PEERS_FOR_A_STRANGER:
            self._acquaintances.add(peer)
        if peer not in self._acquaintances or self._name not in greeting.acquaintances:
            return False
        self._memories[peer] = max(greeting.stamp, self._memories.get(peer, greeting.stamp))
        return True

    def refuse_a_standstill(self, now_s: float) -> None:
        self.tick(now_s)
        if self._standstill_s:
            raise WentBackError(f"it stood still for {self._standstill_s:.0f} s")

    def _remembers_more(self, peer: str, greeting: Greeting) -> bool:
        if (memory := greeting.memories.get(self._name)) is None:
            return False
        # It counts us as in touch only after we have heard it, in the run that it is in now.
        is_unheard = (peer, greeting.stamp.run) not in self._heard_runs
        was_never_sent = memory > Stamp(self._run, self._greeted_at_s)
        return was_never_sent or (memory.run == self._run and is_unheard)

    def _leap_s(self, peer: str, stamp: Stamp, now_s: float) -> float:
        """How many seconds, at least, the peer's clock has gained on ours since the last
        heartbeats.

        A large gain shows that our own machine was reverted to a snapshot. A delay in the network
        only makes the number smaller, so it cannot cause a false alarm.
        """
        if peer not in self._exchanges or self._exchanges[peer][0].run != stamp.run:
            return 0.0
        theirs, ours = self._exchanges[peer]
        return (stamp.clock_s - theirs.clock_s) - (now_s - ours.clock_s) * (1 + DRIFT)

    def _is_a_stranger(self, peer: str, stamp: Stamp, now_s: float) -> bool:
        if peer not in self._exchanges:
            return True
        theirs, ours = self._exchanges[peer]
        return theirs.run != stamp.run or now_s - ours.clock_s > STRANGER_AFTER_S

    def _has_begun_with_us(self, greeting: Greeting, now_s: float) -> bool:
        """Whether a peer that we meet for the first time needs nobody to vouch for us.

        Stores that caught up at the same point began together, so one whose run is no older than
        ours shows that we have lost no time.
        """
        oldest_s = min(now_s - self._began_at_s + LAPSE_S, STRANGER_AFTER_S)
        return greeting.stamp.run == self._run and greeting.age_s < oldest_s

    def _peers_that_answered(self, since_s: float) -> set[str]:
        """The peers that have answered a greeting that we sent at that time or later."""
        return {peer for peer, (_, ours) in self._exchanges.items() if ours.clock_s >= since_s}
