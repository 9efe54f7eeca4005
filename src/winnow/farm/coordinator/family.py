"""Knows which coordinators are processes of one `winnow coordinator`, and which take jobs. No I/O.

On a large farm a coordinator starts further processes (processes.py), and they are its *family*.
To the farm each is a coordinator like any other, with a session of its own, so the loss of one
needs no rule of its own. Users see a family as one coordinator, under its first process's session.
"""

import math
from collections import Counter

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from winnow.farm.scheduling.claims import Bulletin

# The processes of a farm come up within a few seconds, and the first should not get every worker.
SETTLE_S = 3.0


class ProcessCounts(Struct):
    """The metrics that each process counts for itself."""

    replays: dict[tuple[str, str], float]
    worker_s: dict[tuple[str, str], float]


class Family:
    def __init__(self, session: str) -> None:
        self.head = session  # the session of its first process
        self._session = session
        self._heads: dict[str, str] = {}  # of every further process that has been heard
        self._counts: dict[str, bytes] = {}  # of our own further processes, the dead ones too
        self._homes: list[str] = []
        self._heirs: list[str] = []
        self._changed_s = -math.inf

    def head_of(self, session: str) -> str:
        return self.head if session == self._session else self._heads.get(session, session)

    def homes(self, present: list[str]) -> list[str]:
        """Those of these sessions that take new jobs.

        A first process leaves them to its further ones, for as long as any of those is present.
        """
        relieved = {head for each in present if (head := self.head_of(each)) != each}
        return [each for each in present if each not in relieved]

    def heirs(self, present: list[str], now_s: float) -> list[str]:
        """Where this process should send its idle workers. It is empty if it should keep them."""
        if (homes := self.homes(present)) != self._homes:
            self._homes, self._changed_s = homes, now_s
        has_settled = self._heirs or now_s - self._changed_s > SETTLE_S
        is_relieved = self._session in present and self._session not in homes
        self._heirs = homes if has_settled and is_relieved else []
        return self._heirs

    def hear(self, bulletin: Bulletin) -> None:
        if bulletin.head:
            self._heads[bulletin.session] = bulletin.head
        if bulletin.head == self._session:
            self._counts[bulletin.session] = bulletin.counts

    def describe(self, bulletin: Bulletin, counts: ProcessCounts) -> Bulletin:
        """Adds to a further process's bulletin what the others must know of it."""
        if self.head == self._session:
            return bulletin
        return replace(bulletin, head=self.head, counts=msgspec.msgpack.encode(counts))

    def added_up(self, own: ProcessCounts) -> ProcessCounts:
        replays, worker_s = Counter(own.replays), Counter(own.worker_s)
        for encoded in self._counts.values():
            counts = msgspec.msgpack.decode(encoded, type=ProcessCounts)
            replays.update(counts.replays)
            worker_s.update(counts.worker_s)
        return ProcessCounts(dict(replays), dict(worker_s))
