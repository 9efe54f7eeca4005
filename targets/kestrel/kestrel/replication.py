"""Keeps the store the same on every replica.

The leader has one update in flight at a time. It is committed once a majority, the leader among
them, has it on disk. A follower that is behind gets the updates that it missed, or a snapshot.
"""

import time
from collections import deque
from collections.abc import Callable
from typing import Any, NamedTuple

from kestrel.bugs import Bug, Bugs
from kestrel.election import Election, Position
from kestrel.journal import Entry, Journal
from kestrel.log import log
from kestrel.peers import Message, Peers
from kestrel.reactor import Reactor, Timer
from kestrel.store import Changes, Store, hosts_first

_HEARTBEAT_S = (0.045, 0.055)
_LONELY_HEARTBEATS = 10  # a leader that no majority answers for so many steps down
_RESEND_AFTER_S = 0.04
_HISTORY_LENGTH = 8  # beyond so many missed updates, a snapshot is cheaper


class _Proposal(NamedTuple):
    previous: Position
    undo: Changes
    on_commit: Callable[[], None]


class Replication:
    def __init__(
        self,
        reactor: Reactor,
        peers: Peers,
        journal: Journal,
        store: Store,
        on_leader: Callable[[int | None], None],
        bugs: Bugs,
    ) -> None:
        self.store = store
        self._reactor = reactor
        self._peers = peers
        self._journal = journal
        self._on_leader = on_leader
        self._bugs = bugs
        self._position: Position = (0, 0)
        self._history: deque[Entry] = deque(maxlen=_HISTORY_LENGTH)
        for entry in journal.read_entries():
            self._apply(entry)
        self._on_disk = self._position
        self.election = Election(reactor, peers, journal, lambda: self._position, self._new_leader)

        self._proposal: _Proposal | None = None
        self._heartbeat: Timer | None = None
        self._acknowledged: dict[int, Position] = {}
        self._unanswered: dict[int, int] = {}
        self._sent_s: dict[int, float] = {}

    def committed_value(self, key: str) -> Any:
        undo = self._proposal.undo if self._proposal else {}
        return undo.get(key, self.store.values.get(key))

    def propose(self, changes: Changes, on_commit: Callable[[], None]) -> None:
        undo = {key: self.store.values.get(key) for key in changes}
        self._proposal = _Proposal(self._position, undo, on_commit)
        position = (self.election.term, self._position[1] + 1)
        entry = {"previous": self._position, "position": position, "changes": changes}
        self._accept(entry)
        self._peers.broadcast("update", term=self.election.term, entry=entry)
        self._sent_s = dict.fromkeys(self._peers.others, time.monotonic())

    def handle(self, message: Message) -> None:
        sender, kind = message["from"], message["type"]
        self.election.saw_term(message["term"])
        if message["term"] < self.election.term:
            if kind != "stale":
                self._peers.send(sender, "stale", term=self.election.term)
        elif kind in ("heartbeat", "update"):
            self._follow(sender, message.get("entry"))
        elif kind == "ack":
            self._on_ack(sender, _position_of(message["position"]))
        else:
            self.election.handle(message)

    def _follow(self, leader: int, entry: Entry | None) -> None:
        self.election.heard_from_leader(leader)
        if self._proposal:
            self._roll_back(self._proposal)
        if entry and ("snapshot" in entry or _position_of(entry["previous"]) == self._position):
            self._accept(entry)
        elif self._on_disk == self._position:
            self._acknowledge()

    def _roll_back(self, proposal: _Proposal) -> None:
        """Undoes what we proposed as leader and never committed, to rejoin the common history."""
        log(f"rolling back update {self._position[1]}")
        keys = hosts_first(proposal.undo)
        if Bug.ROLLBACK_ORDER in self._bugs:
            keys = list(set(proposal.undo))
        try:
            for key in keys:
                self.store.put(key, proposal.undo[key])
        except AssertionError:
            hosts = (key.removeprefix("host/") for key in keys if key.startswith("host/"))
            self._bugs.fired(Bug.ROLLBACK_ORDER, min(hosts, default=""))
            raise
        self._proposal = None
        self._history.pop()
        self._save({"position": proposal.previous, "snapshot": dict(self.store.values)})

    def _accept(self, entry: Entry) -> None:
        self._apply(entry)
        self._save(entry)

    def _apply(self, entry: Entry) -> None:
        self._position = _position_of(entry["position"])
        if "snapshot" in entry:
            self.store.values = dict(entry["snapshot"])
            self._history.clear()
        else:
            self.store.apply(entry["changes"])
            self._history.append(entry)

    def _save(self, entry: Entry) -> None:
        position = self._position = _position_of(entry["position"])

        def on_saved() -> None:
            self._on_disk = position
            if self.election.is_leader:
                self._commit_if_agreed()
            elif position == self._position:
                self._acknowledge()

        self._journal.append(entry, on_saved)

    def _acknowledge(self) -> None:
        if (leader := self.election.leader) is not None:
            self._peers.send(leader, "ack", term=self.election.term, position=self._on_disk)

    def _new_leader(self, leader: int | None) -> None:
        if self._heartbeat:
            self._heartbeat.cancel()
        if self.election.is_leader:
            self._proposal = None  # what is left from our earlier term commits with the next one
            self._acknowledged = {}
            self._unanswered = dict.fromkeys(self._peers.others, 0)
            self._beat()
        self._on_leader(leader)

    def _beat(self) -> None:
        in_touch = sum(count < _LONELY_HEARTBEATS for count in self._unanswered.values())
        if 1 + in_touch < self._peers.majority:
            log("stepping down: no majority answers")
            self.election.lose_leader()
            return
        for peer in self._unanswered:
            self._unanswered[peer] += 1
        self._peers.broadcast("heartbeat", term=self.election.term, position=self._position)
        self._heartbeat = self._reactor.later(_HEARTBEAT_S, self._beat)

    def _on_ack(self, peer: int, position: Position) -> None:
        if not self.election.is_leader:
            return
        self._unanswered[peer] = 0
        self._acknowledged[peer] = position
        if position == self._position:
            self._commit_if_agreed()
        elif time.monotonic() - self._sent_s.get(peer, 0.0) > _RESEND_AFTER_S:
            self._sent_s[peer] = time.monotonic()
            for entry in self._entries_since(position):
                self._peers.send(peer, "update", term=self.election.term, entry=entry)

    def _entries_since(self, position: Position) -> list[Entry]:
        for index, entry in enumerate(self._history):
            if _position_of(entry["previous"]) == position:
                return list(self._history)[index:]
        return [{"position": self._position, "snapshot": self.store.values}]

    def _commit_if_agreed(self) -> None:
        copies = 1 + list(self._acknowledged.values()).count(self._position)
        if self._proposal and self._on_disk == self._position and copies >= self._peers.majority:
            proposal, self._proposal = self._proposal, None
            proposal.on_commit()


def _position_of(pair: list[int] | Position) -> Position:
    term, number = pair
    return term, number
