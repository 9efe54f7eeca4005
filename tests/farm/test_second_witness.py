"""One machine's word does not make a bug come back, and a rare bug is not called fixed for that."""

import math
from collections.abc import Callable
from itertools import cycle, islice
from typing import Literal, cast

import pytest

from bench.farm.standin import TARGET, Planted, standin_trace
from tests.minimize.planted import RECORDED, Bug
from winnow.farm.bugs.records import ReplayRequest, StoredBuild
from winnow.farm.client import Client
from winnow.farm.intake.shapes import WorkerListing
from winnow.farm.model.jobs import REPLAYS, Job
from winnow.farm.rechecks.farm_replays import FarmReplays
from winnow.farm.records.history import AttemptRow, JobHistory
from winnow.farm.records.roster import WorkerState
from winnow.fixes.checking import Assurance, BugCheck
from winnow.fixes.pairs import PairedReplays
from winnow.fixes.replaying import FailingTrace, ReplayOrder
from winnow.replay.attempt import Attempt
from winnow.trace.targets.build import build_of

TRACE = FailingTrace("result", standin_trace(Planted(Bug(5, ()), 1.0), "loop", "run"), "a" * 64)


class PlayedFarm:
    """Stands in for a client. Its machines take turns, and each job has ended at once."""

    def __init__(self, machines: str, is_hit: Callable[[str, int], bool]) -> None:
        """`is_hit` is given the machine, and how many replays of the new build came before."""
        self.made = 0
        self._machines, self._turns, self._is_hit = machines, cycle(machines), is_hit
        self._rows: dict[str, list[AttemptRow]] = {}

    def start_replays(self, request: ReplayRequest, key: str) -> Job:
        rows = self._rows[key] = []
        for number, machine in enumerate(islice(self._turns, request.times)):
            is_hit = request.build is None or self._is_hit(machine, self.made)
            outcome: Literal["reproduced", "missed"] = "reproduced" if is_hit else "missed"
            rows.append(AttemptRow(number, "", 0, False, number, 0.0, outcome, machine=machine))
            self.made += request.build is not None
        return Job(
            job=key,
            kind="replay",
            state="done",
            target="",
            group=REPLAYS,
            submitted_by="",
            submitted_unix_s=0.0,
        )

    def fetch(self, _blob: str) -> bytes:
        return TRACE.data

    def history(self, job: str) -> JobHistory:
        return JobHistory(job, list(self._rows[job]))

    def attempts(self, job: str) -> list[Attempt]:
        hit, miss = Attempt("reproduced", "", violation=RECORDED), Attempt("missed", "")
        return [hit if row.outcome == "reproduced" else miss for row in self._rows[job]]

    def workers(self) -> WorkerListing:
        return WorkerListing([WorkerState(it, it, "", "present", 0, it) for it in self._machines])


@pytest.mark.parametrize(
    ("machines", "is_hit", "verdict", "most_replays"),
    [
        ("abcd", lambda machine, _: machine == "a", "inconclusive", 34),
        ("abcd", lambda _, earlier: earlier == 0, "inconclusive", 34),
        ("abcd", lambda _, earlier: earlier in (0, 21), "still-there", 34),
        ("abcd", lambda *_: True, "still-there", 4),
        ("a", lambda _, earlier: earlier == 0, "still-there", 1),
    ],
    ids=["forged", "very rare", "rare", "common", "on a farm of one machine"],
)
def test_a_bug_is_still_there_only_on_the_word_of_two_machines_and_never_fixed_after_a_hit(
    machines: str, is_hit: Callable[[str, int], bool], verdict: str, most_replays: int
) -> None:
    farm, trial = PlayedFarm(machines, is_hit), PairedReplays("result", RECORDED)
    stored = StoredBuild(TARGET.name, build_of(TARGET), "b" * 64)
    site, check = FarmReplays(cast(Client, farm), stored=[stored]), BugCheck([trial], Assurance())
    while wanted := check.wanted():
        orders = [ReplayOrder(TRACE, None if is_old else TARGET) for _, is_old in wanted]
        for (_, is_old), attempt in zip(wanted, site.run(orders), strict=True):
            (trial.old if is_old else trial.new).append(attempt)
    assert check.report().verdict == verdict and farm.made <= most_replays


@pytest.mark.parametrize(
    ("machines", "hitting", "deadline_s", "is_failing"),
    [
        ("abcd", "a", math.inf, False),
        ("abcd", "a", -math.inf, False),
        ("abcd", "ad", math.inf, True),
        ("a", "a", math.inf, True),
    ],
    ids=["forged", "with no time to ask others", "borne out", "on a farm of one machine"],
)
def test_a_fix_sets_no_failure_apart_on_one_machines_word(
    machines: str, hitting: str, deadline_s: float, is_failing: bool
) -> None:
    farm = PlayedFarm(machines, lambda machine, _: machine in hitting)
    stored = StoredBuild(TARGET.name, build_of(TARGET), "b" * 64)
    site = FarmReplays(cast(Client, farm), deadline_s=deadline_s, stored=[stored])
    left = site.still_failing({"job": "a" * 64}, TARGET, 2)
    assert (left.failing, left.unjudged) == ((["job"], []) if is_failing else ([], ["job"]))
