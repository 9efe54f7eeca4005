"""Keeps the account of a night's *checks*: its replays of known bugs, and its bisections.

A process beside the night's coordinator makes them (checker.py), and reports each outcome here. The
facts go to the list of bugs, and the night's record gets its doubts and which checks are done.
 The reasons, which are
long and only for people, go to a log of their own first. So a crash between the two writes only
has that check made again, from the replays' jobs that are there already.
"""

import asyncio
from collections.abc import Iterator
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from winnow.farm.bugs.records import Bug, StoredBuild
from winnow.farm.bugs.service import Triage
from winnow.farm.intake.shapes import CheckOutcome, DueChecks, DueReplay, Origin, Recheck
from winnow.farm.model.jobs import CHECK_WITHIN_S, OPEN_STATES, Checks, Job, NotFoundError
from winnow.farm.nights.due_checks import due_replays, to_bisect
from winnow.farm.records.catalog import Catalog, append_settled
from winnow.farm.records.readable import encode_readable
from winnow.farm.storage.access.interface import ConflictError, Ledger

_decoder = msgspec.json.Decoder(CheckOutcome)


class CheckAccounts:
    def __init__(self, ledger: Ledger, catalog: Catalog, triage: Triage) -> None:
        self._ledger = ledger
        self._catalog = catalog
        self._triage = triage
        self._appending = asyncio.Lock()

    def asked_for(self, night: Job, build: str, *, is_repeated: bool) -> Job:
        """The night's record with checks of all the bugs that are known just now."""
        assert night.night is not None
        until_unix_s = night.night.until_unix_s
        checks = Checks(
            build,
            until_unix_s if night.is_open else self._ledger.unix_s() + CHECK_WITHIN_S,
            is_repeated=is_repeated,
            bisected=night.checks.bisected if night.checks else (),
        )
        due = self.due_replays(night.with_night(checks=checks))
        was_fixed = {each.bug.bug: each.bug.state == "fixed" for each in due}
        return night.with_night(checks=replace(checks, was_fixed=was_fixed))

    def due(self, night: Job) -> DueChecks:
        if night.checks is None or night.build is None:
            raise NotFoundError(f"job {night.job} is not a night that replays known bugs")
        checks = night.checks
        return DueChecks(
            StoredBuild(night.target, night.build, checks.build),
            self.due_replays(night),
            self.due_bisections(night),
            checks.until_unix_s - self._ledger.unix_s(),
            night.submitted_unix_s,
            checks.until_unix_s if checks.is_repeated else None,
        )

    def due_replays(self, night: Job) -> list[DueReplay]:
        def nights() -> Iterator[Job]:
            yield from (each for each in self._catalog.nights() if each.team == night.team)

        return due_replays(night, self._triage.of(night.team).sorter, nights())

    def due_bisections(self, night: Job) -> list[Bug]:
        """They wait while the night searches for new bugs, which need the workers more."""
        sorter = self._triage.of(night.team).sorter
        new = to_bisect(night, self._bugs_of(night), sorter.builds.stored)
        searches = (it for it in self._catalog.held.values() if it.part_of == night.job)
        if not new or (night.is_open and any(it.lane == "front" for it in searches)):
            return []
        packed = (each.like.job for each in self._triage.packed.classes_of(night.job))
        found = {*map(sorter.bug_of, (*self._catalog.ids_in(night.job, "minimize"), *packed))}
        return [bug for bug in new if bug.bug in found]

    def are_due(self, night: Job) -> bool:
        return bool(self.due_replays(night) or self.due_bisections(night))

    def _bugs_of(self, night: Job) -> list[Bug]:
        is_checking = night.checks and night.checks.phase != "over"
        return self._triage.of(night.team).sorter.bugs(0.0) if is_checking else []

    def open_replays(self, night: Job) -> list[Job]:
        by = {"submitted_by": f"night {night.job}", "kind": "replay"}
        return [job for state in OPEN_STATES for job in self._catalog.jobs(**by, state=state)]

    async def log(self, night: Job, outcome: CheckOutcome) -> None:
        entry = encode_readable(outcome)
        async with self._appending:
            while True:
                page = await self._ledger.read(_log_of(night))
                with suppress(ConflictError):
                    if entry not in page.entries[-1:]:
                        await append_settled(self._ledger, _log_of(night), entry, page.version)
                    return

    async def outcomes(self, night: Job) -> tuple[list[Recheck], list[Origin]]:
        """The latest replay of each known bug that concerns this build, and each bisection."""
        entries = (await self._ledger.read(_log_of(night))).entries if night.checks else []
        outcomes, triage = [*map(_decoder.decode, entries)], self._triage.of(night.team)
        replayed = {it.replayed.bug: it.replayed for it in outcomes if it.replayed}
        origins = {it.origin.bug: it.origin for it in outcomes if it.origin}
        rechecks = []
        for each in replayed.values():
            with suppress(NotFoundError):
                if each.finding:
                    bug = triage.bug(each.bug)
                    rechecks.append(Recheck(bug, each.finding, each.reason))
        return rechecks, [*origins.values()]


def _log_of(night: Job) -> str:
    return f"checks.{night.job}"
