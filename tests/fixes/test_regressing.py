"""`winnow regress`, with no farm."""

import random
from collections.abc import Sequence
from pathlib import Path
from xml.etree import ElementTree

import pytest

from tests.cli.test_commands import as_json
from tests.fixes.builds import FakeBuild
from tests.fixes.toy_builds import crash_trace, toy_build
from tests.report.examples import trace_of
from winnow.fixes.regressing import look_for
from winnow.fixes.replaying import FailingTrace, ReplayOrder
from winnow.replay.attempt import Attempt
from winnow.trace.file import encode_trace

TRACE = trace_of()


class FakeSite:
    """Each trace meets the build that has its name."""

    at_once = 2

    def __init__(self, **builds: FakeBuild) -> None:
        self.builds = builds
        self.replayed: list[str] = []
        self._chance = random.Random(1)

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        self.replayed += [order.trace.name for order in orders]
        return [self.builds[order.trace.name].attempt(self._chance) for order in orders]

    def verdicts(self, budget_s: float = 60) -> list[str]:
        bugs = {name: [FailingTrace(name, encode_trace(TRACE))] for name in self.builds}
        found = look_for(bugs, TRACE.header.target, 5, self, budget_s)
        return [each.verdict for each in found.values()]


@pytest.mark.parametrize(
    ("build", "verdict"),
    [
        (FakeBuild(), "clean"),
        (FakeBuild(starved_share=0.5), "clean"),
        (FakeBuild(rate=0.6), "back"),
        (FakeBuild(starts=False), "inconclusive"),
        (FakeBuild(starved_share=1), "inconclusive"),
        (FakeBuild(crashes=True), "inconclusive"),
    ],
)
def test_only_replays_that_ran_clean_to_their_end_clear_a_bug(
    build: FakeBuild, verdict: str
) -> None:
    assert FakeSite(bug=build).verdicts() == [verdict]


def test_with_no_time_each_bug_still_gets_one_replay() -> None:
    site = FakeSite(a=FakeBuild(), b=FakeBuild(), c=FakeBuild(rate=1))
    assert (site.verdicts(budget_s=0), site.replayed) == (["clean", "clean", "back"], [*"abc"])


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
