"""Raft's election, with a canvass before each ballot.

The canvass changes nobody's term, so a replica that was cut off cannot unseat a good leader.
"""

import random
import time
from collections.abc import Callable

from kestrel.journal import Journal
from kestrel.log import log
from kestrel.peers import Message, Peers
from kestrel.reactor import Reactor, Timer

Position = tuple[int, int]  # the term and the number of the last update

_SILENCE_S = (0.25, 0.45)
_FIRST_TRY_S = (0.03, 0.15)
_NEXT_TRY_S = (0.08, 0.2)
_LOYALTY_S = 0.2


class Election:
    def __init__(
        self,
        reactor: Reactor,
        peers: Peers,
        journal: Journal,
        position: Callable[[], Position],
        on_leader: Callable[[int | None], None],
    ) -> None:
        self.term, self._choice = journal.read_vote()
        self.leader: int | None = None
        self._reactor = reactor
        self._peers = peers
        self._journal = journal
        self._position = position
        self._on_leader = on_leader
        self._heard_s = 0.0
        self._lot = 0
        self._pledges: set[int] = set()
        self._votes: set[int] = set()
        self._timer: Timer = reactor.later(_SILENCE_S if self.term else _FIRST_TRY_S, self._canvass)

    @property
    def is_leader(self) -> bool:
        return self.leader == self._peers.own_id

    def saw_term(self, term: int) -> None:
        if term > self.term:
            self._vote(term, None)
            self.lose_leader()

    def heard_from_leader(self, leader: int) -> None:
        self._heard_s = time.monotonic()
        self._pledges.clear()
        self._votes.clear()
        self._restart_timer(_SILENCE_S)
        self._set_leader(leader)

    def lose_leader(self) -> None:
        self._pledges.clear()
        self._votes.clear()
        self._restart_timer(_SILENCE_S)
        self._set_leader(None)

    def handle(self, message: Message) -> None:
        """Takes a message of the current term."""
        sender = message["from"]
        match message["type"]:
            case "canvass" if self._is_fit(message) and not self._has_live_leader():
                self._answer_canvass(sender, (tuple(message["position"]), message["lot"]))
            case "pledge" if self._pledges:
                self._count_pledge(sender)
            case "ballot" if self._is_fit(message) and self._choice in (None, sender):
                self._vote(self.term, sender)
                self._restart_timer(_SILENCE_S)
                self._peers.send(sender, "vote", term=self.term)
            case "vote" if self._votes:
                self._count_vote(sender)

    def _is_fit(self, candidacy: Message) -> bool:
        return tuple(candidacy["position"]) >= self._position()

    def _has_live_leader(self) -> bool:
        return self.is_leader or time.monotonic() - self._heard_s < _LOYALTY_S

    def _canvass(self) -> None:
        self._restart_timer(_NEXT_TRY_S)
        self._pledges.clear()
        self._lot = random.getrandbits(32)
        self._peers.broadcast("canvass", term=self.term, position=self._position(), lot=self._lot)
        self._count_pledge(self._peers.own_id)

    def _answer_canvass(self, peer: int, rank: tuple[tuple[int, ...], int]) -> None:
        """Replicas that canvass at the same time draw lots, or they would split the vote."""
        if not self._pledges or rank > (self._position(), self._lot):
            self._pledges.clear()
            self._restart_timer(_NEXT_TRY_S)
            self._peers.send(peer, "pledge", term=self.term)

    def _count_pledge(self, peer: int) -> None:
        self._pledges.add(peer)
        if len(self._pledges) >= self._peers.majority:
            self._pledges.clear()
            self._votes.clear()
            self._set_leader(None)
            self._vote(self.term + 1, self._peers.own_id)
            self._restart_timer(_NEXT_TRY_S)
            log(f"standing in term {self.term}")
            self._peers.broadcast("ballot", term=self.term, position=self._position())
            self._count_vote(self._peers.own_id)

    def _count_vote(self, peer: int) -> None:
        self._votes.add(peer)
        if len(self._votes) >= self._peers.majority:
            self._pledges.clear()
            self._votes.clear()
            self._timer.cancel()
            log(f"leader is {self._peers.own_id} in term {self.term}")
            self._set_leader(self._peers.own_id)

    def _vote(self, term: int, choice: int | None) -> None:
        self.term, self._choice = term, choice
        self._journal.write_vote(term, choice)

    def _set_leader(self, leader: int | None) -> None:
        if leader != self.leader:
            self.leader = leader
            self._on_leader(leader)

    def _restart_timer(self, between_s: tuple[float, float]) -> None:
        self._timer.cancel()
        self._timer = self._reactor.later(between_s, self._canvass)
