"""A project whose builds' bugs are known, on the real API. The truth answers its replays."""

import asyncio
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Literal

import pytest
from msgspec.structs import replace

from bench.farm.standin import TOPOLOGY, standin_trace
from tests.farm.bugs.failures import failure, save
from tests.farm.coordinator.waiting import diagnosis
from tests.farm.frontend.api.served import WITH_AN_OPERATOR, served
from tests.farm.simulation.test_setbacks import PLANTED
from tests.farm.storage.access.memory import Contents, MemoryStorage
from winnow.cli.farm import fixes
from winnow.farm.bugs.records import Bug, FixCheck, FixVerdict
from winnow.farm.bugs.service import Triage
from winnow.farm.client import Client
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.model.jobs import Job, JobVerdict, NightTerms, NotFoundError
from winnow.farm.rechecks import known_bugs
from winnow.farm.rechecks.bug_traces import MOST_OTHER_SHAPES, traces_of_bug
from winnow.farm.rechecks.farm_replays import FarmReplays, Leftovers
from winnow.farm.records.catalog import Catalog
from winnow.fixes.counts import Counts
from winnow.fixes.replaying import FailingTrace, ReplayOrder, TracesOfBug
from winnow.fixes.reports import BuildComparison, FixReport
from winnow.replay.attempt import Attempt
from winnow.trace.file import parse_cover
from winnow.trace.hashing import blob_id
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Target


def build(label: str, *causes: str, name: str = "sample") -> Target:
    """Its command lists the causes of the failures that it has."""
    return Target(name, ("run", "{openflow_port}", label, *causes), label=label)


def is_clean(verdict: JobVerdict) -> bool:
    """Whether no bug speaks against a night. These nights make no runs, so none passes."""
    doubts = (each for each in verdict.complaints if "has bug" in each or "a trigger" in each)
    return not verdict.alarms and not any(doubts)


class Project:
    def __init__(self, contents: Contents, client: Client) -> None:
        self.client = client
        self.url = client.urls[0]
        self.cause_of: dict[str, str] = {}  # by job, trace and result
        self.deleted: set[str] = set()  # the traces that are past the retention
        self.passed: set[str] = set()  # the traces and results that have had a clean replay
        self.contents = contents
        self._found_in: dict[str, Target] = {}  # by trace and result

    def save(self, *jobs: Job) -> None:
        asyncio.run(save(MemoryStorage(self.contents).ledger, *jobs))

    def fail(
        self, target: Target, cause: str, is_duplicate: bool = False, trace: str = "", **more: Any
    ) -> str:
        """Adds a failure. Causes with one initial have one pattern, and are listed as one bug."""
        name = f"job{len(self.cause_of):04}"
        trace, result = trace or blob_id(name.encode()), blob_id(f"result of {name}".encode())
        self.cause_of |= dict.fromkeys((name, trace, result), cause)
        self._found_in |= dict.fromkeys((trace, result), target)
        fields: dict[str, Any] = {"target": target.name, "build": build_of(target), "trace": trace}
        fields |= {"first_guess": diagnosis("takeover"), "ended_unix_s": time.time()}
        done = {"pattern": cause[0], "result": result, "diagnosis": diagnosis("takeover")}
        fields |= {"state": "duplicate"} if is_duplicate else done
        self.save(failure(name, None if is_duplicate else cause, time.time(), **fields | more))
        return name

    def bug(self, job: str) -> Bug:
        return self.client.bug(job).bug

    def note_check(self, job: str, verdict: FixVerdict, target: Target) -> None:
        self.client.note_check(job, FixCheck(verdict, target.label, "", build_of(target).digest))

    def begin(
        self, target: Target, fail_on: Literal["any", "new"] = "any", key: str | None = None
    ) -> str:
        """Asks for a night as `winnow night` does. No check is made until `check` is called."""
        terms = NightTerms(fail_on)
        request = NightRequest(target, {"ring": TOPOLOGY}, 600, 1, terms=terms, with_checks=True)
        return self.client.start_night(request, key).job

    def check(self, night: str) -> str:
        """Makes the night's checks, as the child of its coordinator does."""
        known_bugs.make_checks(self.client, night)
        return night

    def recheck(self, target: Target) -> NightTerms:
        """What the replays of a new night show."""
        night = self.client.status(self.check(self.begin(target))).night
        assert night is not None
        return night.terms

    def check_fix(
        self,
        job: str,
        target: Target,
        checkout: Path | None = None,
        meanwhile: Callable[[], object] = lambda: None,
    ) -> FixReport:
        """As `winnow fixed` does."""
        bug = self.bug(job).as_noted()
        traces = traces_of_bug(
            self.client, bug, with_original=True, other_shapes=MOST_OTHER_SHAPES, to_check=target
        )
        report = self.check_build(traces, target)
        meanwhile()
        return fixes._tell_the_farm(bug, report, target, checkout=checkout)

    def start(self, target: Target, terms: NightTerms, key: str | None = None) -> str:
        request = NightRequest(target, {"ring": TOPOLOGY}, 600, seed=1, terms=terms)
        return self.client.start_night(request, key).job

    def end(self, night: str) -> JobVerdict:
        self.client.cancel(night)
        verdict = self.client.night(night).verdict
        assert verdict is not None
        return verdict

    def night(self, target: Target, fail_on: Literal["any", "new"] = "any") -> JobVerdict:
        return self.end(self.check(self.begin(target, fail_on)))

    def run_its_course(self, night: str) -> JobVerdict:
        """These nights make no runs, and so are cancelled. This one is to count as if it had."""
        verdict = self.end(night)
        job = self.client.status(night).with_night(runs=1)
        self.save(replace(job, state="done", version=job.version + 1))
        return verdict

    def restarted(self) -> Triage:
        ledger = MemoryStorage(self.contents).ledger
        triage = Triage(ledger, Catalog(ledger))
        asyncio.run(triage.refresh())
        return triage

    def check_build(self, traces: Iterator[FailingTrace], target: Target, *_: object) -> FixReport:
        rows = []
        fetched = TracesOfBug(traces)
        for trace in fetched.found:
            new = Counts(reproduced=int(self._fails(trace.cover.header.run_id, target)))
            rows.append(BuildComparison(trace.name, Counts(reproduced=1), new, trace.source))
        is_there = any(each.new.reproduced for each in rows)
        if fetched.error and not is_there:
            return FixReport("inconclusive", str(fetched.error), rows)
        return FixReport("still-there" if is_there else "fixed", "it was replayed", rows)

    def still_failing(self, blobs: Mapping[str, str], target: Target, _times: int) -> Leftovers:
        gone = [it for it in blobs if blobs[it] in self.deleted]
        failing = [it for it in blobs if it not in gone and self._fails(blobs[it], target)]
        return Leftovers(failing, [], gone)

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        headers = ((each.trace.cover.header, each.build) for each in orders)
        hits = (self._fails(header.run_id, target or header.target) for header, target in headers)
        return [Attempt("reproduced" if is_hit else "missed", "") for is_hit in hits]

    def _fails(self, blob: str, target: Target) -> bool:
        fails = self.cause_of[blob] in target.command
        self.passed.update(() if fails else [blob])
        return fails

    def delete_trace_of(self, job: str) -> None:
        self.deleted.add(self.client.status(job).trace or "")

    def fetch(self, blob: str) -> bytes:
        if blob in self.deleted:
            raise NotFoundError(f"trace {blob} was deleted")
        if blob not in self._found_in:  # it is a build
            return Client.fetch(self.client, blob)
        return standin_trace(PLANTED, "look", blob, target=self._found_in[blob])

    def minimize(self, data: bytes, _key: str) -> None:
        trace = parse_cover(data, "the trace").header.run_id
        self.fail(self._found_in[trace], self.cause_of[trace], trace=trace)


def answer_by_the_truth(made: Project, monkeypatch: pytest.MonkeyPatch) -> Project:
    monkeypatch.setattr(made.client, "fetch", made.fetch)
    monkeypatch.setattr(made.client, "submit", made.minimize)
    monkeypatch.setattr(FarmReplays, "still_failing", made.still_failing)
    monkeypatch.setattr(FarmReplays, "run", made.run)
    monkeypatch.setattr(known_bugs, "BUGS_AT_ONCE", 1)  # the storage in memory has no locks
    monkeypatch.setattr(known_bugs, "check_build", made.check_build)
    monkeypatch.setattr(known_bugs, "after_a_search", lambda report, *_: report)
    monkeypatch.setattr(fixes, "connect", lambda: made.client)
    monkeypatch.setattr(made.client, "farm", lambda: SimpleNamespace(workers=1))
    return made


@pytest.fixture
def project(monkeypatch: pytest.MonkeyPatch) -> Iterator[Project]:
    with served(contents := Contents(), WITH_AN_OPERATOR) as farm:
        yield answer_by_the_truth(Project(contents, Client([farm.url], "a")), monkeypatch)
