"""Keeps a coordinator's list of bugs up to date, and saves users' decisions, such as merges.

A decision is checked against the whole triage log, and then appended by compare-and-set. So two
that clash, such as merging A into B and B into A, are judged one after the other.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from copy import copy
from typing import Literal

import msgspec
from msgspec.structs import asdict, astuple, fields, replace

from winnow.diagnosis.record import digest
from winnow.farm.bugs import records
from winnow.farm.bugs.records import Bug, BugEdit, BugFilter, Decision, Entry
from winnow.farm.bugs.sorting import Sorter
from winnow.farm.model import ids
from winnow.farm.model.jobs import NotFoundError
from winnow.farm.model.teams import DEFAULT_TEAM
from winnow.farm.packs.counts import PackedFailures
from winnow.farm.records.catalog import Catalog, append_settled
from winnow.farm.records.readable import UNREADABLE, encode_readable
from winnow.farm.records.shared_read import SharedRead
from winnow.farm.storage.access.interface import EMPTY, ConflictError, Ledger
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import Build

logger = logging.getLogger(__name__)

# Unless a client says otherwise, what was first seen in this time is new.
RECENT_S = 86_400
_PAGE = 2000

_decoder = msgspec.json.Decoder(Entry)


class _Log:
    """The one log of all teams' decisions, as far as it has been read, and each team's bugs."""

    def __init__(self, ledger: Ledger, catalog: Catalog) -> None:
        self.sorters: dict[str, Sorter] = defaultdict(Sorter)
        self.packed = PackedFailures(ledger, catalog, self.sorters.__getitem__)
        self.version = EMPTY
        self.by_key: dict[tuple[str, str], Decision] = {}  # by the team and the request's key
        self.reads = SharedRead(self._read)
        self._ledger = ledger
        self._catalog = catalog

    async def _read(self) -> None:
        while True:
            page = await self._ledger.read(records.LOG, self.version, _PAGE)
            if page.appends:
                await self._catalog.refresh()  # an entry may name any job that its writer had seen
            for append in page.appends:
                try:
                    self.take(_decoder.decode(append.entries[0]), append.version)
                except UNREADABLE as error:
                    logger.error("the decision at %d cannot be read: %s", append.version, error)
                    self.version = max(self.version, append.version)
            if len(page.appends) < _PAGE:
                return

    def take(self, entry: Entry, version: int) -> None:
        if version > self.version:
            self.version = version
            self.by_key[entry.team, entry.key] = entry.decision
            self.sorters[entry.team].take_entry(entry)


class Triage:
    """One team's bugs. A new object has the default team's, and `of` gives another's."""

    def __init__(self, ledger: Ledger, catalog: Catalog) -> None:
        """`catalog` must not have read any job yet, or those jobs would never be sorted
        into bugs.
        """
        self.team = DEFAULT_TEAM
        self._ledger = ledger
        self._catalog = catalog
        self._log = _Log(ledger, catalog)
        self.packed = self._log.packed
        self._require: Callable[[], None] = lambda: None

    @property
    def sorter(self) -> Sorter:
        return self._log.sorters[self.team]

    def of(self, team: str) -> "Triage":
        other = copy(self)
        other.team = team
        return other

    def provided(self, require: Callable[[], None]) -> "Triage":
        """The same bugs, with `require` called on the very state on which a decision is saved."""
        other = copy(self)
        other._require = require
        return other

    def is_muted_in(self, team: str, job: str) -> bool:
        sorter = self._log.sorters[team]
        return bool((bug := sorter.bug_of(job)) and sorter.bug(bug, 0.0).muted)

    def of_all(self) -> list["Triage"]:
        return [*map(self.of, self._log.sorters)]

    async def refresh(self) -> None:
        """Reads the latest jobs and decisions, so that the bugs reflect all that any client has
        been told.
        """
        await asyncio.gather(self._log.reads.join(), self._catalog.refresh())
        await self.packed.refresh()

    async def merge(self, bug: str, into: str, key: str, by: str) -> Bug:
        def decide() -> Decision | None:
            source, dest = self._sorted(bug).bug, self._sorted(into).bug
            return None if source == dest else records.Merged(source, dest)

        await self._record(decide, f"merge {bug} {into} {key}", by)
        return self.bug(into)

    async def split(
        self,
        bug: str,
        jobs: tuple[str, ...],
        key: str,
        by: str,
        with_roads: bool = False,
        is_news: bool = False,
    ) -> Bug:
        """Makes a new bug of these jobs, and returns it. With no jobs, it undoes the merges into
        the bug, and returns what is left of that."""
        key = f"split {bug} {digest(*jobs)} {key}"

        def decide() -> Decision:
            found = self.bug(bug)
            named = {it: self._catalog.find(it, self.team) for it in jobs}
            whole = tuple(known.job if (known := named[it]) else it for it in jobs)
            if not jobs and not found.merged:
                raise BadInputError(
                    f"nothing was merged into bug {bug} (name the jobs to split off)"
                )
            if not jobs:
                return records.Unmerged(found.bug)
            for job in whole:
                if not self.sorter.may_be_of(found.bug, job):
                    raise BadInputError(f"job {job} is not a failure of bug {bug}")
                if self._may_stand_for_more(job):
                    raise BadInputError(
                        f"{job} stands for failures that have no jobs (`winnow duplicates {job}` "
                        "lists them, and `winnow submit` gives one a job)"
                    )
            split = self.sorter.split_of(digest(key), found.bug, whole, with_roads, is_news)
            emptied = () if found.state == "unsorted" else self.sorter.emptied_by(split)
            # Only a person may take back what a person has merged.
            if found.bug in emptied or (emptied and is_news):
                raise BadInputError(
                    f"bug {bug}, or one that was merged into it, would have no failure of its own "
                    "(leave it one that was minimized, or undo the merge)"
                )
            return replace(split, emptied=emptied)

        decision = await self._record(decide, key, by)
        assert isinstance(decision, records.Split | records.Unmerged)
        return self.bug(decision.bug)

    def _may_stand_for_more(self, job: str) -> bool:
        """Whether this counts packed failures of an open night. A split would take later ones."""
        like = self._catalog.stand_ins.get(job)
        night = self._catalog.get(like.part_of or "") if like else None
        return night is not None and night.is_open

    async def note_check(
        self, bug: str, check: records.FixCheck, key: str, by: str, jobs: tuple[str, ...] = ()
    ) -> Bug:
        """`jobs` are those whose failures the check has reproduced."""
        sent = records.CheckRequest(**asdict(check))
        told = records.FixCheck(*astuple(sent)[: len(fields(records.FixCheck))])

        def decide() -> Decision:
            found, builds = self._sorted(bug), self.sorter.builds
            was_seen = bool(told.digest) and self.sorter.was_seen_in(found.bug, told.checked_build)
            is_void = told.verdict == "fixed" and (
                was_seen or builds.is_said_to_predate(told, found)
            )
            current = builds.current_of(found)
            return records.Checked(
                found.bug,
                told,
                jobs if all(map(self.sorter.bug_of, jobs)) else (),
                closes=not is_void and (told.is_current or told.digest in current or not current),
                cleared=sent.cleared,
                is_aside=sent.is_aside or is_void,
                met=sent.met,
            )

        await self._record(decide, f"check {bug} {key}", by)
        return self.bug(bug)

    async def edit(self, bug: str, edit: BugEdit, key: str, by: str) -> Bug:
        def decide() -> Decision:
            # Unsorted failures leave their entry once they have results, and its notes would not
            # follow them. To mute it would also silence new bugs.
            has_text = any(astuple(edit))
            return records.Edited((self._sorted(bug) if has_text else self.bug(bug)).bug, edit)

        await self._record(decide, f"edit {bug} {digest(repr(edit))} {key}", by)
        return self.bug(bug)

    async def note_suspects(self, bug: str, builds: tuple[Build, ...], key: str, by: str) -> Bug:
        key = f"bisect {bug} {key}"
        await self._record(lambda: records.Bisected(self._sorted(bug).bug, builds), key, by)
        return self.bug(bug)

    async def note_build(
        self, stored: records.StoredBuild, is_nights: bool, key: str, by: str
    ) -> None:
        await self._record(
            lambda: records.Stored(stored, is_nights), f"build {stored.blob} {key}", by
        )

    async def note_announced(self, news: records.News, by: str) -> None:
        told = records.Announced(news.bug, "" if news.event == "new-bug" else news.key)
        await self._record(lambda: told, f"announce {news.key}", by)

    def bug(self, asked: str) -> Bug:
        """Finds a bug by its id or by that of one of its jobs. Either may be cut short."""
        since_unix_s = self._ledger.unix_s() - RECENT_S
        with suppress(NotFoundError):
            return self.sorter.bug(asked, since_unix_s)
        found = self.bugs_starting_with(asked)
        jobs = [asked] if self._catalog.get(asked) else self._ids_starting_with(asked, "job")
        found += filter(None, map(self.sorter.bug_of, jobs))
        return self.sorter.bug(ids.the_only(asked, found) or asked, since_unix_s)

    def bugs(self, since_unix_s: float, wanted: BugFilter) -> list[Bug]:
        """A search also finds a bug by the id of one of its jobs, or of a bug that went into it."""
        sorter, asked = self.sorter, wanted.search.strip().lower()
        jobs = self._catalog.starting_with(asked, "job")
        named = {*map(sorter.bug_of, jobs), *self.bugs_starting_with(asked)}
        return [
            bug
            for bug in sorter.bugs(since_unix_s)
            if (replace(wanted, search="") if bug.bug in named else wanted).passes(
                bug, sorter.failures(bug.bug) if wanted.build else ()
            )
        ]

    def is_original_of_a_bug(self, trace: str) -> bool:
        """Whether the check of some bug's fix replays this trace, or would after a split. It must
        then outlast the retention.
        """
        return any(self.sorter.is_best_of_a_part(it.job) for it in self._catalog.jobs(trace=trace))

    def bugs_starting_with(self, short: str) -> list[str]:
        return [*map(self.sorter.resolve, ids.starting_with(short, self.sorter.ids()))]

    def file_of(self, asked: str) -> str:
        """The id of the stored file that a user means by `asked`, an id which may be cut short.

        A job's id means its result, a bug's id its smallest result, and a trace's id that trace.
        """
        if (job := self._catalog.get(asked)) and job.team == self.team:
            return job.file()
        jobs = self._ids_starting_with(asked, "job")
        traces = self._ids_starting_with(asked, "trace")
        found = ids.the_only(asked, [*jobs, *traces, *self.bugs_starting_with(asked)])
        if found is None:
            raise NotFoundError(f"there is no job, bug or trace {asked}")
        if found in traces:
            return found
        job = self._catalog.get(found) or self._catalog.get(self.bug(found).job)
        assert job is not None
        return job.file()

    def _ids_starting_with(self, short: str, column: Literal["job", "trace"]) -> list[str]:
        return self._catalog.starting_with(short, column, self.team)

    def _sorted(self, bug: str) -> Bug:
        found = self.bug(bug)
        found.require_sorted()
        return found

    async def _record(
        self, decide: Callable[[], Decision | None], key: str, by: str
    ) -> Decision | None:
        """Saves the decision about a bug that `decide` returns, once for each request `key`.

        A repeated request gets the decision that was saved the first time. If another decision is
        saved first, `decide` is called again on the new state.
        """
        await self.refresh()
        while (self.team, key) not in self._log.by_key:
            self._require()
            decision, after = decide(), self._log.version
            if decision is None:
                return None
            entry = Entry(key, by, self._ledger.unix_s(), decision, self.team)
            try:
                version = await append_settled(
                    self._ledger, records.LOG, encode_readable(entry), after
                )
            except ConflictError:
                await self.refresh()
            else:
                self._log.take(entry, version)
        return self._log.by_key[self.team, key]
