"""One bug must not hide another in a real farm's list."""

import math
import time
import uuid
from pathlib import Path

import pytest

from tests.cli.test_commands import as_json
from tests.night.toys import bug_of, farm, record_cuts, toy_target  # noqa: F401 (a fixture)
from winnow.farm.client import Client
from winnow.farm.intake.shapes import DueChecks, DueReplay, ReplayedBug
from winnow.farm.rechecks import known_bugs
from winnow.farm.rechecks.farm_replays import FarmReplays
from winnow.farm.rechecks.leftovers import sort_leftovers
from winnow.fixes.reports import FixReport
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target

RULES = """
def healthy(network):
    if len(network.switches) == 4 and (1, 2) not in network.links:
        return "the uplink has no standby"
    if len(network.switches) == 4 and (3, 4) not in network.links:
        return "the storage traffic is not isolated"
"""


ONE_WRONG_LINE = """
import asyncio, struct, sys, threading

def reroute():
    return {}["spare links"]

async def serve(reader, writer):
    writer.write(struct.pack("!BBHIBBHI", 4, 0, 8, 1, 4, 5, 8, 2))
    try:
        while True:
            _, kind, length, _ = struct.unpack("!BBHI", await reader.readexactly(8))
            await reader.readexactly(length - 8)
            if kind == 12:
                threading.Thread(target=reroute).start()
    except (asyncio.IncompleteReadError, ConnectionError):
        lost.set()

async def main():
    await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))
    await lost.wait()
    reroute()

lost = asyncio.Event()
asyncio.run(main())
"""


@pytest.fixture
def two_complaints(tmp_path: Path) -> list[Path]:
    """Two traces, in which one invariant is broken with different words."""
    target = toy_target(tmp_path / "toy")
    (target / "rules.py").write_text(RULES)
    settings = (target / "target.toml").read_text().replace('"crash"]', '"rules.py:healthy"]')
    (target / "target.toml").write_text(settings)
    return [record_cuts(target, tmp_path / f"{a}.trace", (a, b)) for a, b in ((1, 2), (3, 4))]


@pytest.mark.usefixtures("farm")
def test_a_failure_with_another_complaint_is_no_duplicate(two_complaints: list[Path]) -> None:
    bugs = {bug_of(trace, "--allow-duplicate") for trace in two_complaints}
    assert len(bugs) == len({each["group"] for each in as_json("bugs")["bugs"]}) == 2


def test_two_complaints_of_an_invariant_of_your_own_are_not_listed_as_one_bug(
    two_complaints: list[Path],
) -> None:
    results = [as_json("minimize", it, "-o", it.with_suffix(".result")) for it in two_complaints]
    assert len({each["pattern"] for each in results}) == 2


@pytest.mark.usefixtures("farm")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a fix shows that they are one")
def test_one_bug_that_does_two_sorts_of_harm_has_one_entry(tmp_path: Path) -> None:
    """One wrong line ends a thread when a link fails, and the program when a channel does."""
    target, scenario = toy_target(tmp_path / "toy"), tmp_path / "channel.jsonl"
    (target / "toy.py").write_text(ONE_WRONG_LINE)
    settings = (target / "target.toml").read_text().replace('"crash"]', '"crash", "exception"]')
    (target / "target.toml").write_text(settings)
    scenario.write_text('{"do": "channel-down", "switch": 1, "replica": 0}')
    fatal = tmp_path / "fatal.trace"
    as_json("record", target, "-t", "ring:4", "-s", scenario, "-o", fatal, status=1)
    assert bug_of(fatal) == bug_of(record_cuts(target, tmp_path / "logged.trace", (1, 2)))


@pytest.mark.usefixtures("farm")
def test_a_failure_that_slipped_unnoticed_comes_to_light_when_the_other_bug_is_fixed(
    tmp_path: Path,
) -> None:
    """One cut crashes the old build, so both searches end there. Two cuts crash the new one."""
    old = toy_target(tmp_path / "old", "crash")
    new = load_target(toy_target(tmp_path / "new", "second-link"))
    bug = bug_of(record_cuts(old, tmp_path / "one.trace", (1, 2)))
    assert bug_of(record_cuts(old, tmp_path / "two.trace", (1, 2), (3, 4))) == bug
    client = Client.from_environment()
    told = sort_leftovers(client, client.bug(bug).bug, new, FarmReplays(client)).told
    (other,) = (each for each in client.bugs().bugs if each.bug != bug)
    assert other.bug in told and other.last_build == build_of(new)
    assert client.status(other.job).original_inputs == 2


def _replayed(client: Client, build: Target, left_s: float) -> list[ReplayedBug]:
    """Makes the checks that a night would choose, in this process, where they can be altered."""
    stored, bugs = client.store_build(build, "night"), client.bugs().bugs
    replays = [DueReplay(bug, "needs", may_fix=bug.is_of(stored.target)) for bug in bugs]
    due = DueChecks(stored, replays, [], left_s, time.time())
    known = known_bugs.KnownBugs(client, build, uuid.uuid4().hex, due)
    return [*filter(None, (known.replay(each).replayed for each in replays))]


@pytest.mark.usefixtures("farm")
def test_a_night_whose_time_ends_before_the_other_failures_are_replayed_records_no_fix(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """No later night would replay them. With the time for it, the next one finds the second bug."""
    old = toy_target(tmp_path / "old", "crash")
    new = load_target(toy_target(tmp_path / "new", "second-link"))
    bug = bug_of(record_cuts(old, tmp_path / "one.trace", (1, 2)))
    assert bug_of(record_cuts(old, tmp_path / "two.trace", (1, 2), (3, 4))) == bug
    monkeypatch.setattr(known_bugs, "check_build", lambda *_: FixReport("fixed", "it passed"))
    client = Client.from_environment()
    (hurried,) = _replayed(client, new, -math.inf)
    assert (hurried.finding, client.bug(bug).bug.fixed_build) == ("inconclusive", None)
    (later,) = _replayed(client, new, math.inf)
    assert (later.finding, len(client.bugs().bugs)) == ("gone", 2)


@pytest.mark.usefixtures("farm")
def test_a_failure_of_a_build_with_other_replicas_does_not_keep_a_bug_open(tmp_path: Path) -> None:
    one, two = (toy_target(tmp_path / name, "crash") for name in ("one", "two"))
    (two / "target.toml").write_text("replicas = 2" + (two / "target.toml").read_text())
    bug = bug_of(record_cuts(one, tmp_path / "one.trace", (1, 2)))
    assert bug_of(record_cuts(two, tmp_path / "two.trace", (1, 2))) == bug
    mended = toy_target(tmp_path / "mended")
    check = "fixed", bug, "--target", mended, "--confidence", "0.75"
    assert "1 other failure of the bug cannot be replayed" in as_json(*check, status=4)["reason"]
    as_json(*check)
    assert as_json("bugs", bug)["bug"]["state"] == "fixed"
    assert [each["state"] for each in as_json("bugs")["bugs"]] == ["new", "fixed"]


@pytest.mark.usefixtures("farm")
def test_a_night_under_a_new_name_replays_the_other_failures_too_and_records_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    old = toy_target(tmp_path / "old", "crash")
    bug = bug_of(record_cuts(old, tmp_path / "one.trace", (1, 2)))
    assert bug_of(record_cuts(old, tmp_path / "two.trace", (1, 2), (3, 4))) == bug
    monkeypatch.setattr(known_bugs, "check_build", lambda *_: FixReport("fixed", "it passed"))
    client = Client.from_environment()
    for mode, finding in (("second-link", "still-there"), ("", "gone")):
        new = load_target(toy_target(tmp_path / finding, mode, name="toy-2"))
        (recheck,) = _replayed(client, new, math.inf)
        assert (recheck.bug, recheck.finding) == (bug, finding), recheck.reason
    assert [(each.bug, each.check) for each in client.bugs().bugs] == [(bug, None)]
