"""Gives jobs to the packed failures that the results of two bugs explain.

Their first guesses cannot sort them, however many are sampled. But a few replays of each can
(bugs/matching.py), and cost about as much as it took to find it. One that matches no result soon is
given up, and stays unsorted.
"""

import asyncio
import math
from collections import deque
from contextlib import aclosing
from functools import partial

from msgspec.structs import replace

from winnow.farm.model.jobs import Job
from winnow.farm.nights.host import NightHost
from winnow.farm.packs.counts import PackedClass, read_counts

_UNPACK_AT_ONCE, _CLASSES_AT_ONCE, _MOST_LISTED = 8, 4, 100
# The night waits meanwhile, so a class whose traces lie far apart in a long log is passed over.
_LISTING_S = 2.0


class Disputes:
    def __init__(self, farm: NightHost, night: Job) -> None:
        self._farm = farm
        self._night = night
        self._due: deque[tuple[str, Job]] = deque()  # the ids of traces, with their classes
        self._listed: dict[str, tuple[float, int]] = {}  # by class: its count then, and how far

    async def unpack_some(self, room: int) -> None:
        """`room` is how many more such jobs may be at work."""
        farm = self._farm
        room = min(room - farm.backlog.waiting_for_a_match(self._night), _UNPACK_AT_ONCE)
        if len(self._due) < room:
            classes = filter(self._has_more, farm.triage.packed.classes_of(self._night.job))
            for each in sorted(classes, key=lambda it: it.listed - it.count)[:_CLASSES_AT_ONCE]:
                await self._list(each)
        some = [self._due.popleft() for _ in range(min(room, len(self._due)))]
        change = partial(replace, is_for_a_match=True)
        due = (it for it in some if farm.backlog.is_worth_a_match(it[1]))
        if await asyncio.gather(*(farm.packs.unpack(asked, like, change) for asked, like in due)):
            await farm.catalog.refresh()

    def _has_more(self, packed: PackedClass) -> bool:
        like, sorter = packed.like, self._farm.triage.of(self._night.team).sorter
        has_grown = packed.count > self._listed.get(like.job, (0, 0))[0]
        # A user may have merged the two bugs.
        is_unsorted = has_grown and sorter.bug_of(like.job) == like.group
        return is_unsorted and self._farm.backlog.is_worth_a_match(like)

    async def _list(self, packed: PackedClass) -> None:
        like, packs, due = packed.like, self._farm.packs, {asked for asked, _ in self._due}
        count: float = packed.count
        entry = self._listed.get(like.job, (0, 0))[1]
        # Packs pass their checks in any order, so the next listing goes back to any that waits.
        counts, _ = await read_counts(self._farm.storage.ledger, self._night.job)
        first_uncounted = min((counts.read_up_to, *counts.unchecked))
        ids = packs.ids_in(self._night.job, [like.job.partition("-")[2]], entry)
        try:
            async with asyncio.timeout(_LISTING_S), aclosing(ids):
                async for asked in ids:
                    entry = int(asked.split("-")[1])
                    if asked not in due and not packs.has_a_job(asked):
                        self._due.append((asked, like))
                    if len(self._due) >= _MOST_LISTED:
                        count = 0  # so that the rest is listed later
                        break
        except TimeoutError:
            count = math.inf
        self._listed[like.job] = count, min(entry, first_uncounted)
