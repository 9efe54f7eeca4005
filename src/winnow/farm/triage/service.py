"""Keeps a coordinator's Sorter up to date, and saves what users decide.

A decision is checked against the whole triage log, and then appended by compare-and-set. So two
that clash, such as merging A into B and B into A, are judged one after the other.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import msgspec

from winnow.farm import ids
from winnow.farm.jobs import NotFoundError
from winnow.farm.records.catalog import Catalog, append_settled
from winnow.farm.records.shared_read import SharedRead
from winnow.farm.store.interface import EMPTY, ConflictError, Ledger
from winnow.farm.triage.records import (
    LOG,
    Announced,
    Bisected,
    Bug,
    BugEdit,
    BugFilter,
    Checked,
    Decision,
    Edited,
    Entry,
    FixCheck,
    Merged,
    News,
    Split,
    Stored,
    StoredBuild,
    Unmerged,
)
from winnow.farm.triage.sorting import Sorter, bug_id
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import Build

# Unless a client says otherwise, what was first seen in this time is new.
RECENT_S = 86_400
_PAGE = 2000

_decoder = msgspec.json.Decoder(Entry)


class Triage:
    def __init__(self, ledger: Ledger, catalog: Catalog) -> None:
        """The catalog must not have read anything yet."""
        self.sorter = Sorter()
        catalog.on_read.append(self.sorter.take_job)
        self._ledger = ledger
        self._catalog = catalog
        self._version = EMPTY
        self._by_key: dict[str, Decision] = {}
        self._reads = SharedRead(self._read)

    async def refresh(self) -> None:
        """After it, the sorter knows all that any client had been told before it began."""
        await asyncio.gather(self._reads.join(), self._catalog.refresh())

    async def merge(self, bug: str, into: str, key: str, by: str) -> Bug:
        def decide() -> Decision | None:
            source, dest = self._sorted(bug).bug, self._sorted(into).bug
            return None if source == dest else Merged(source, dest)

        await self._record(decide, f"merge {bug} {into} {key}", by)
        return self.bug(into)

    async def split(self, bug: str, jobs: tuple[str, ...], key: str, by: str) -> Bug:
        """Gives the new bug; or with no jobs, what is left of the old one."""
        key = f"split {bug} {bug_id(*jobs)} {key}"

        def decide() -> Decision:
            found = self.bug(bug)
            whole = tuple(map(self._whole_job_id, jobs))
            if not jobs and not found.merged:
                raise BadInputError(
                    f"nothing was merged into bug {bug} (name the jobs to split off)"
                )
            for job in whole:
                if self.sorter.bug_of(job) != found.bug:
                    raise BadInputError(f"job {job} is not a failure of bug {bug}")
            if jobs and found.state != "unsorted" and self.sorter.own_jobs(found.bug) <= set(whole):
                raise BadInputError(f"bug {bug} would have no failure of its own (leave it one)")
            return Split(bug_id(key), whole) if jobs else Unmerged(found.bug)

        decision = await self._record(decide, key, by)
        assert isinstance(decision, Split | Unmerged)
        return self.bug(decision.bug)

    async def note_check(self, bug: str, check: FixCheck, key: str, by: str) -> Bug:
        await self._record(lambda: Checked(self._sorted(bug).bug, check), f"check {bug} {key}", by)
        return self.bug(bug)

    async def edit(self, bug: str, edit: BugEdit, key: str, by: str) -> Bug:
        def decide() -> Decision:
            # To mute those would be to mute every later failure of that kind, whatever its cause.
            return Edited((self._sorted(bug) if edit.muted else self.bug(bug)).bug, edit)

        await self._record(decide, f"edit {bug} {bug_id(repr(edit))} {key}", by)
        return self.bug(bug)

    async def note_suspects(self, bug: str, builds: tuple[Build, ...], key: str, by: str) -> Bug:
        key = f"bisect {bug} {key}"
        await self._record(lambda: Bisected(self._sorted(bug).bug, builds), key, by)
        return self.bug(bug)

    async def note_build(self, stored: StoredBuild, is_nights: bool, key: str, by: str) -> None:
        await self._record(lambda: Stored(stored, is_nights), f"build {stored.blob} {key}", by)

    async def note_announced(self, news: News, by: str) -> None:
        told = Announced(news.bug, "" if news.event == "new-bug" else news.key)
        await self._record(lambda: told, f"announce {news.key}", by)

    def bug(self, asked: str) -> Bug:
        """By its id or that of one of its jobs, which may be cut short."""
        since_unix_s = self._ledger.unix_s() - RECENT_S
        with suppress(NotFoundError):
            return self.sorter.bug(asked, since_unix_s)
        found = self.bugs_starting_with(asked)
        jobs = [asked] if self._catalog.get(asked) else self._catalog.starting_with(asked, "job")
        found += filter(None, map(self.sorter.bug_of, jobs))
        return self.sorter.bug(ids.the_only(asked, found) or asked, since_unix_s)

    def bugs(self, since_unix_s: float, wanted: BugFilter) -> list[Bug]:
        sorter = self.sorter
        return [
            bug
            for bug in sorter.bugs(since_unix_s)
            if wanted.passes(bug, sorter.failures(bug.bug) if wanted.build else ())
        ]

    def bugs_starting_with(self, short: str) -> list[str]:
        return [*map(self.sorter.resolve, ids.starting_with(short, self.sorter.ids()))]

    def file_of(self, asked: str) -> str:
        """The id of a job's result, of a bug's smallest one, or of a trace, from any short id."""
        if job := self._catalog.get(asked):
            return job.file()
        jobs = self._catalog.starting_with(asked, "job")
        traces = self._catalog.starting_with(asked, "trace")
        found = ids.the_only(asked, [*jobs, *traces, *self.bugs_starting_with(asked)])
        if found is None:
            raise NotFoundError(f"there is no job, bug or trace {asked}")
        if found in traces:
            return found
        job = self._catalog.get(found) or self._catalog.get(self.bug(found).job)
        assert job is not None
        return job.file()

    def _whole_job_id(self, short: str) -> str:
        job = self._catalog.find(short)
        return job.job if job else short

    def _sorted(self, bug: str) -> Bug:
        found = self.bug(bug)
        if found.state == "unsorted":
            raise BadInputError(
                f"{bug} is a group of failures that have no result, and they may be several bugs "
                "(wait for their jobs, or split some off first)"
            )
        return found

    async def _record(
        self, decide: Callable[[], Decision | None], key: str, by: str
    ) -> Decision | None:
        await self.refresh()
        while key not in self._by_key:
            decision, after = decide(), self._version
            if decision is None:
                return None
            entry = Entry(key, by, self._ledger.unix_s(), decision)
            try:
                version = await append_settled(self._ledger, LOG, msgspec.json.encode(entry), after)
            except ConflictError:
                await self.refresh()
            else:
                self._take(entry, version)
        return self._by_key[key]

    async def _read(self) -> None:
        while True:
            page = await self._ledger.read(LOG, self._version, _PAGE)
            if page.appends:
                await self._catalog.refresh()  # an entry may name any job that its writer had seen
            for append in page.appends:
                self._take(_decoder.decode(append.entries[0]), append.version)
            if len(page.appends) < _PAGE:
                return

    def _take(self, entry: Entry, version: int) -> None:
        if version > self._version:
            self._version = version
            self._by_key[entry.key] = entry.decision
            self.sorter.take_entry(entry)
