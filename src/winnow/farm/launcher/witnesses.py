"""How a running store finds out that it has gone back in time, as a reverted VM does.

Its disk, its memory and perhaps its clocks were put back together, so it has forgotten writes that
it vouched for, and nothing in it says so. But the other stores were not put back. Stores greet each
other several times a second, and each greeting says what its sender remembers of the others. Say
that store3 is saved when its clock reads 100, runs on until 160, and is then reverted. It finds out
in one of three ways:

1. A peer remembers a greeting that store3 never sent: that of 160, or one from a later run.
2. Its clock is back at 100, so every peer's clock seems to have leapt ahead by a minute.
3. Its clock has kept real time, so it sees that it was silent from 100 to 160. That may have been a
   mere pause, and any peer that heard it until 100 and no longer shows that it was. But peers that
   had lost touch with it earlier cannot tell. If it meets only those, it assumes the worst.

A peer counts as in touch only once it has answered a recent greeting of ours, and has no such
doubt. So a store that has gone back has read the evidence before anyone relies on it.
"""

from msgspec import Struct

from winnow.farm.config import QUORUM

# A peer counts as in touch only if it has heard a greeting that we sent within this time. If we
# ourselves send none for longer, we may have been reverted meanwhile.
LAPSE_S = 3.0
# Greetings are this far apart at most, when all is well.
SLACK_S = 1.0
# How much the rates of two clocks may differ. A larger difference is mistaken for a revert, which
# only costs the store a needless restart.
DRIFT = 0.01


class WentBackError(Exception):
    """This store may have forgotten writes that it acknowledged."""


class Stamp(Struct, frozen=True, order=True, array_like=True):
    """When a store sent a heartbeat: in which run of its NATS server, and at what time on its
    clock.
    """

    run: int  # how far the stream had got when the store returned, which is further each time
    clock_s: float  # monotonic


class Greeting(Struct, frozen=True, array_like=True):
    """The heartbeat that a store sends the others several times a second.

    It repeats the heartbeats last heard from them, so that a store whose VM was reverted to a
    snapshot can notice that.
    """

    stamp: Stamp
    is_sure: bool  # False while it doubts whether it has gone back in time
    echoes: dict[str, Stamp]  # each peer's last greeting
    memories: dict[str, Stamp]  # the last from each peer that showed it to be in touch


class Witnesses:
    """Detects, from the stores' heartbeats, that this store was reverted to an earlier state.

    It remembers the heartbeats that this store has sent and heard. It does no I/O.
    """

    def __init__(self, name: str, run: int, now_s: float) -> None:
        self._name = name
        self._run = run
        self._greeted_at_s = now_s
        self._echoes: dict[str, Stamp] = {}
        self._memories: dict[str, Stamp] = {}
        # Of each peer: a greeting that it sent, and the one of ours that it had heard by then.
        self._exchanges: dict[str, tuple[Stamp, Stamp]] = {}
        self._silence_s = (now_s, now_s)  # our latest long silence: its start and its end
        # After a long silence of ours, a peer that remembers this greeting or a later one shows
        # that it was a mere pause. None while there is no doubt. Then, for each peer that remembers
        # too little, since when it has said so.
        self._wanted: Stamp | None = None
        self._ignorant_since_s: dict[str, float] = {}

    def greet(self, now_s: float) -> Greeting:
        self._notice_a_silence(now_s)
        self._greeted_at_s = now_s
        is_sure = self._wanted is None
        return Greeting(Stamp(self._run, now_s), is_sure, dict(self._echoes), dict(self._memories))

    def hear(self, peer: str, greeting: Greeting, now_s: float) -> bool:
        """Takes another store's heartbeat, and returns whether that store counts as in touch.

        Raises WentBackError if the heartbeat shows that this store was reverted to an earlier
        state, as a restored VM is.
        """
        self._notice_a_silence(now_s)
        memory, echo = greeting.memories.get(self._name), greeting.echoes.get(self._name)
        if memory is not None and self._was_never_sent(memory):
            raise WentBackError(f"{peer} remembers more of it than it does itself")
        if (leap_s := self._leap_s(peer, greeting.stamp, now_s)) > SLACK_S:
            raise WentBackError(f"its clock has lost {leap_s:.0f} s against that of {peer}")
        self._echoes[peer] = greeting.stamp
        if echo is None or echo.run != self._run or now_s - echo.clock_s > LAPSE_S:
            return False
        self._weigh_the_doubt(peer, memory, now_s)
        if self._wanted is not None or not greeting.is_sure:
            return False
        self._exchanges[peer] = (greeting.stamp, echo)
        self._memories[peer] = max(greeting.stamp, self._memories.get(peer, greeting.stamp))
        return True

    def _was_never_sent(self, stamp: Stamp) -> bool:
        from_s, until_s = self._silence_s
        is_from_the_silence = Stamp(self._run, from_s) < stamp < Stamp(self._run, until_s)
        return is_from_the_silence or stamp > Stamp(self._run, self._greeted_at_s)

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

    def _notice_a_silence(self, now_s: float) -> None:
        if now_s - self._greeted_at_s <= LAPSE_S:
            return
        if self._wanted is not None:
            self._silence_s = (self._silence_s[0], now_s)
            return
        self._silence_s = (self._greeted_at_s, now_s)
        # To clear the doubt, a peer must have heard us up to the last moment at which we had a
        # quorum.
        heard_s = sorted((ours.clock_s for _, ours in self._exchanges.values()), reverse=True)
        if len(heard_s) >= QUORUM - 1:
            self._wanted = Stamp(self._run, heard_s[QUORUM - 2] - SLACK_S)
            self._ignorant_since_s = {}

    def _weigh_the_doubt(self, peer: str, memory: Stamp | None, now_s: float) -> None:
        if self._wanted is None:
            return
        # A peer that remembers nothing of us has restarted since, and so has caught up with the
        # other stores.
        if memory is None or memory >= self._wanted:
            self._wanted = None
            return
        self._ignorant_since_s.setdefault(peer, now_s)
        ignorant = [name for name, at_s in self._ignorant_since_s.items() if now_s - at_s > LAPSE_S]
        if len(ignorant) >= QUORUM - 1:
            raise WentBackError(f"it was silent, and {' and '.join(ignorant)} cannot tell why")
