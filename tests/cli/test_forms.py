"""Rewriting and grouping on a real farm, from the traces to the list of bugs."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from bench.corpus import kestrel
from bench.farm.rig import local_farm
from tests.cli.test_commands import as_json
from tests.fixes.toy_builds import toy_build
from winnow import api
from winnow.testbed.recorder import record
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.topologies.topology_file import load_topology

BUGS = ["assumed-master"]
TOPOLOGY = load_topology("leaf-spine:6")


@pytest.fixture
def farm(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    with local_farm(workers=2) as rig:
        monkeypatch.setenv("WINNOW_URL", ",".join(rig.farm.config().urls))
        monkeypatch.setenv("WINNOW_TOKEN", rig.farm.config().token("submit"))
        yield


def _minimize(trace: Path, failure: Line, recovery: Line) -> str:
    drop = Line("drop", selector=Selector(switch=3, type="ROLE_REQUEST", replica="master"))
    lines = [failure, SETTLE, drop, recovery, SETTLE]
    assert any(record(kestrel(BUGS), TOPOLOGY, lines, trace).violation for _ in range(5))
    job: str = as_json("submit", trace)["job"]
    assert as_json("status", job, "--wait")["state"] == "done"
    return job


@pytest.mark.usefixtures("farm")
def test_two_roads_to_one_harm_end_in_one_form_and_so_in_one_bug(tmp_path: Path) -> None:
    reboot = (Line("switch-down", switch=3), Line("switch-up", switch=3))
    redial = (
        Line("channel-down", switch=3, replica="master", alias="old"),
        Line("channel-up", switch=3, replica="old"),
    )
    _minimize(tmp_path / "reboot", *reboot)
    _minimize(tmp_path / "redial", *redial)

    (bug,) = as_json("bugs")["bugs"]
    assert (bug["failures"], bug["shapes"]) == (2, 1)
    assert bug["mistake"].endswith("because a lost role request is not repeated")
    assert bug["shape"].startswith("channel of switch A to master down")


@pytest.mark.usefixtures("farm")
def test_a_fix_is_checked_on_every_shape_of_a_bug(tmp_path: Path) -> None:
    old, jobs = toy_build(tmp_path / "old", "crash"), set()
    for fault in ({"do": "link-down", "a": 1, "b": 2}, {"do": "port-down", "switch": 1, "port": 3}):
        assert api.record(old, "ring:4", [fault], tmp_path / "trace").summary.violation
        job = as_json("submit", tmp_path / "trace")["job"]
        assert as_json("status", job, "--wait")["state"] == "done"
        jobs.add(job)
    as_json("merge", *(bug["bug"] for bug in as_json("bugs")["bugs"]))
    (bug,) = as_json("bugs")["bugs"]

    mended = toy_build(tmp_path / "mended")
    check = as_json("fixed", bug["bug"], "--target", mended, "--times", "5", "-j", "2")
    (other,) = jobs - {bug["job"]}
    assert check["comparisons"][-1]["trace"] == f"result of job {other}"
    assert check["comparisons"][-1]["new"]["clean"] > 0
