"""Rewriting and grouping on a real farm, from the traces to the list of bugs."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from bench.corpus import kestrel
from bench.farm.rig import local_farm, wait_until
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


def _build_with_a_stack(folder: Path) -> Path:
    """Its crashes show where they happened, so they are one bug whichever inputs lead there."""
    program = toy_build(folder, "crash") / "toy.py"
    stack = "import traceback; print('Traceback (most recent call last):', file=sys.stderr)"
    opening = "def crash(changes: int) -> None:\n"
    source = program.read_text()
    program.write_text(
        source.replace(opening, f"{opening}    {stack}; traceback.print_stack(limit=1)\n")
    )
    return folder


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
    old, jobs = _build_with_a_stack(tmp_path / "old"), set()
    for fault in ({"do": "link-down", "a": 1, "b": 2}, {"do": "port-down", "switch": 1, "port": 3}):
        assert api.record(old, "ring:4", [fault], tmp_path / "trace").summary.violation
        job = as_json("submit", tmp_path / "trace")["job"]
        assert as_json("status", job, "--wait")["state"] == "done"
        jobs.add(job)
    (bug,) = as_json("bugs")["bugs"]

    mended = toy_build(tmp_path / "mended")
    check = as_json("fixed", bug["bug"], "--target", mended, "--times", "5", "-j", "2")
    (other,) = jobs - {bug["job"]}
    assert check["comparisons"][-1]["trace"] == f"result of job {other}"
    assert check["comparisons"][-1]["new"]["clean"] > 0


@pytest.mark.usefixtures("farm")
def test_what_still_fails_after_a_fix_becomes_a_bug_of_its_own(tmp_path: Path) -> None:
    """The toy crashes at any port's change. Half mended, it does so only for a link's port."""
    old, half = _build_with_a_stack(tmp_path / "old"), _build_with_a_stack(tmp_path / "half")
    read = "await reader.readexactly(length - 8)"
    source = (half / "toy.py").read_text().replace(read, f"body = {read}")
    source = source.replace("== PORT_STATUS", "== PORT_STATUS and body[11] < 3")
    (half / "toy.py").write_text(source)

    def found(fault: dict[str, object], times: int = 1) -> list[str]:
        jobs = []
        for _ in range(times):
            assert api.record(old, "ring:4", [fault], tmp_path / "trace").summary.violation
            jobs.append(as_json("submit", tmp_path / "trace", "--allow-duplicate")["job"])
        return [as_json("status", job, "--wait")["state"] for job in jobs]

    found({"do": "port-down", "switch": 1, "port": 3})
    assert {*found({"do": "link-down", "a": 1, "b": 2}, times=4)} == {"done", "duplicate"}
    (both,) = as_json("bugs")["bugs"]
    assert (both["failures"], both["shapes"]) == (5, 2)

    check = ("fixed", both["bug"], "--target", half, "-j", "2")
    assert as_json(*check, status=1)["verdict"] == "still-there"
    wait_until(lambda: as_json("bugs", both["bug"])["bug"]["failures"] == 1, 120)
    assert as_json(*check)["verdict"] == "fixed"
    listed = {bug["shape"]: bug["state"] for bug in as_json("bugs")["bugs"] if bug["shape"]}
    assert listed == {"an edge port of switch A down": "fixed", "link A down": "new"}
