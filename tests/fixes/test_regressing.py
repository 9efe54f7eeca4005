"""`winnow regress`, with no farm."""

import math
import random
from collections.abc import Sequence
from pathlib import Path
from types import SimpleNamespace
from xml.etree import ElementTree

import pytest

from tests.cli.test_commands import as_json
from tests.fixes.builds import FakeBuild
from tests.fixes.scripted import DOWN, UP, build, record
from tests.fixes.toy_builds import crash_trace, toy_build
from tests.report.examples import trace_of
from winnow.cli.farm import regress
from winnow.farm.rechecks import originals
from winnow.fixes import clearing
from winnow.fixes.checking import Assurance
from winnow.fixes.clearing import check_bugs
from winnow.fixes.replaying import FailingTrace, ReplayOrder
from winnow.fixes.reports import FixReport
from winnow.replay.attempt import Attempt
from winnow.trace.file import encode_trace

TRACE = trace_of()
DATA = encode_trace(TRACE)
ALWAYS = FakeBuild(rate=1)


class FakeSite:
    """Each trace, and each of its neighbours, meets the new build that has the trace's name."""

    at_once = 2

    def __init__(self, old: FakeBuild = ALWAYS, seed: int = 1, **builds: FakeBuild) -> None:
        self.old, self.builds = old, builds
        self.replayed: list[str] = []
        self._chance = random.Random(seed)

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        self.replayed += [order.trace.name for order in orders]
        return [
            (self.old if order.is_control else self.builds[order.trace.name.split()[0]]).attempt(
                self._chance
            )
            for order in orders
        ]

    def verdicts(self, budget_s: float = 60, times: int = 1) -> list[str]:
        bugs = {name: [FailingTrace(name, DATA)] for name in self.builds}
        found = check_bugs(bugs, TRACE.header.target, self, Assurance(least_clean=times), budget_s)
        return [each.verdict for each in found.values()]


@pytest.mark.parametrize(
    ("build", "verdict"),
    [
        (FakeBuild(), "fixed"),
        (FakeBuild(starved_share=0.5), "fixed"),
        (FakeBuild(rate=0.6), "still-there"),
        (FakeBuild(starts=False), "inconclusive"),
        (FakeBuild(starved_share=1), "inconclusive"),
        (FakeBuild(crashes=True), "inconclusive"),
    ],
)
def test_only_replays_that_ran_clean_to_their_end_clear_a_bug(
    build: FakeBuild, verdict: str
) -> None:
    assert FakeSite(bug=build).verdicts() == [verdict]


def test_with_no_time_each_bug_still_gets_one_replay_and_none_is_cleared() -> None:
    site = FakeSite(a=FakeBuild(), b=FakeBuild(), c=ALWAYS)
    assert site.verdicts(budget_s=0) == ["inconclusive", "inconclusive", "still-there"]
    assert site.replayed == [*"abc"]


def test_a_flaky_bug_that_is_back_does_not_pass_however_few_replays_are_asked_for() -> None:
    flaky = FakeBuild(rate=19 / 42)
    found = [FakeSite(flaky, seed, bug=flaky).verdicts(times=2)[0] for seed in range(500)]
    assert found.count("fixed") < 5


def test_clean_replays_count_for_nothing_where_the_old_build_is_clean_too() -> None:
    assert FakeSite(old=FakeBuild(), bug=FakeBuild()).verdicts() == ["inconclusive"]


def test_a_folder_of_results_needs_no_farm(tmp_path: Path) -> None:
    folder, junit = tmp_path / "fixed", tmp_path / "regress.xml"
    folder.mkdir()
    (folder / "README").write_text("The bugs that we have fixed.")
    bad, good = toy_build(tmp_path / "bad", "crash"), toy_build(tmp_path / "good")
    assert "holds no trace" in as_json("regress", good, folder, status=2)["error"]
    crash_trace(bad, folder / "crash")
    assert as_json("regress", good, folder, "--times", "2")["bugs"][0]["verdict"] == "clean"
    assert as_json("regress", bad, folder, "--junit", junit, status=1)["back"] == 1
    (failure,) = ElementTree.parse(junit).findall(".//failure")
    assert "no port 1" in failure.attrib["message"]
    as_json("regress", toy_build(tmp_path / "broken", "broken"), folder, status=4)
    (folder / "other.trace").write_text("version https://git-lfs.github.com/spec/v1")
    assert "other.trace" in as_json("regress", good, folder, status=2)["error"]


def test_regress_does_not_pass_over_a_linked_folder_of_results(tmp_path: Path) -> None:
    bugs, shared = tmp_path / "fixed-bugs", tmp_path / "shared-bugs"
    bugs.mkdir()
    shared.mkdir()
    (bugs / "shared").symlink_to(shared)
    (shared / "circle").symlink_to(bugs)
    record(build(tmp_path / "older", "crash('KeyError: link')"), DOWN, out=bugs / "key.trace")
    # The bug of port.trace is back, and key.trace does not meet it.
    back = build(tmp_path / "new", "if len(changed_at) == 2:\n    crash()")
    record(back, DOWN, UP, out=shared / "port.trace")
    assert as_json("regress", back, bugs, "--confidence", "0.75", status=1)["back"] == 1
    shared.rename(tmp_path / "elsewhere")
    assert "leads nowhere" in as_json("regress", back, bugs, status=2)["error"]


def test_the_bugs_of_other_controllers_take_no_time_from_an_original(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The farm is made up. The build has passed its bug's result, and still fails the original."""
    toy = toy_build(tmp_path / "toy", "crash")
    original = crash_trace(toy, tmp_path / "original.trace").read_bytes()
    job = SimpleNamespace(result="result", trace="original")
    farm = SimpleNamespace(status=lambda _: job, fetch=lambda _: original)
    bugs = {"bug": SimpleNamespace(job="job", merged_jobs=())}
    verdicts = []

    def use_up_the_time(*_: object) -> dict[str, FixReport]:
        monkeypatch.setattr(originals, "time", SimpleNamespace(monotonic=lambda: math.inf))
        return {}

    monkeypatch.setattr(regress, "connect", lambda: farm)
    monkeypatch.setattr(regress, "_fixed_bugs", lambda *_: bugs)
    monkeypatch.setattr(regress, "_traces_of", lambda *_: ({}, {}))
    monkeypatch.setattr(clearing, "check_bugs", lambda *_: {"bug": FixReport("fixed", "")})
    monkeypatch.setattr(regress, "_shown_all_the_same", use_up_the_time)
    monkeypatch.setattr(regress, "_report", lambda _, found, *__: verdicts.append(found["bug"]))
    regress.regress(toy)
    assert [each.verdict for each in verdicts] == ["still-there"]
