"""Some of the histories of tests/farm/bugs/test_histories.py, with real replays on a real farm."""

import json
import re
from pathlib import Path
from typing import Any

import pytest

from tests.cli.test_commands import as_json
from tests.night.toys import bug_of, farm, record_cuts, toy_target  # noqa: F401 (a fixture)
from winnow.farm.client import Client

pytestmark = pytest.mark.usefixtures("farm")

QUICKLY = "--confidence", "0.75"


def _night(target: Path, *more: str, status: int = 0) -> Any:
    without_fuzzing = "--count", "1", "--events", "0", "--build", target.name
    return as_json("night", target, "-t", "ring:4", *without_fuzzing, *more, status=status)


def _record(target: Path, lines: list[dict[str, object]], *more: str | Path) -> Path:
    scenario, trace = target.with_suffix(".jsonl"), target.with_suffix(".trace")
    scenario.write_text("\n".join(map(json.dumps, lines)))
    as_json("record", target, "-t", "ring:4", "-s", scenario, "-o", trace, *more, status=1)
    return trace


def _with_source(target: Path, old: str, new: str) -> Path:
    source = (target / "toy.py").read_text()
    assert old in source
    (target / "toy.py").write_text(source.replace(old, new))
    return target


def test_a_branchs_fix_a_rereading_and_a_rollback(tmp_path: Path) -> None:
    monday, tuesday, stale = (toy_target(tmp_path / it, "crash") for it in ("mon", "tue", "stale"))
    bug = bug_of(record_cuts(monday, tmp_path / "failure.trace", (1, 2)))
    _night(monday, "--fail-on", "new", status=1)
    as_json("fixed", bug, "--target", toy_target(tmp_path / "fix"), "--build", "fix", *QUICKLY)
    assert as_json("regress", stale, "--build", "stale")["bugs"] == []
    assert _night(tuesday, "--fail-on", "new")["known"][0]["finding"] == "still-there"

    _night(toy_target(tmp_path / "wed"), "--fail-on", "new")
    _night(tuesday, "--fail-on", "new")
    as_json("fixed", bug, "--target", stale, "--build", "stale", status=1)
    listed = Client.from_environment().bug(bug).bug
    assert listed.is_closed and listed.maybe_back_build and listed.maybe_back_build.label == "stale"

    _night(tuesday, "--fail-on", "new", "--key", "rolled back", status=1)
    assert as_json("bugs", bug)["bug"]["state"] == "came-back"


def test_a_muted_bugs_replays_excuse_no_other_crash(tmp_path: Path) -> None:
    bug = bug_of(record_cuts(toy_target(tmp_path / "v1", "crash"), tmp_path / "v1.trace", (1, 2)))
    as_json("mute", bug, "--reason", "It can wait")
    botched = _with_source(toy_target(tmp_path / "v2", "crash"), "os._exit(3)", "os.abort()")
    botched = _with_source(botched, "ValueError: no such port", "KeyError: route")
    (complaint,) = _night(botched, status=3)["complaints"]
    log = re.search(r"winnow submit (\w+)", complaint)
    assert log is not None, complaint
    job = as_json("submit", log[1])["job"]
    assert as_json("status", job, "--wait")["state"] == "done"
    assert as_json("bugs", job)["bug"]["bug"] != bug
    _night(botched, "--key", "again", status=1)


def test_regress_does_not_pass_a_build_that_breaks_otherwise_in_a_closed_bugs_original(
    tmp_path: Path,
) -> None:
    """The original resets a channel before it cuts a link, and only that brings the new crash."""
    lines: list[dict[str, object]] = [
        {"do": "channel-reset", "switch": 1, "replica": 0},
        {"do": "settle"},
    ]
    lines.append({"do": "link-down", "a": 1, "b": 2})
    bug = bug_of(_record(toy_target(tmp_path / "v1", "crash"), lines))
    as_json("fixed", bug, "--target", toy_target(tmp_path / "v2"), *QUICKLY)
    counting = "    changes.append(0)\n    if changes.count(0) > 4:\n        os.abort()\n"
    greeting = "    writer.write(message(HELLO)"
    third = _with_source(toy_target(tmp_path / "v3"), greeting, counting + greeting)
    (checked,) = as_json("regress", third, *QUICKLY, status=4)["bugs"]
    assert "original" in checked["reason"]


def test_the_old_builds_crash_in_an_upgrade_is_not_held_against_the_new_one(tmp_path: Path) -> None:
    old, new = toy_target(tmp_path / "v1", "crash"), toy_target(tmp_path / "v2")
    for target in (old / "target.toml", new / "target.toml"):
        target.write_text(f"replicas = 3\n{target.read_text()}")
    bug = bug_of(record_cuts(old, tmp_path / "v1.trace", (1, 2)))
    lines: list[dict[str, object]] = [{"do": "controller-upgrade", "replica": 2}, {"do": "settle"}]
    lines.append({"do": "link-down", "a": 1, "b": 2})
    assert bug_of(_record(new, lines, "--upgrade-from", old)) == bug
    as_json("fixed", bug, "--target", new, *QUICKLY)
    assert [(it["bug"], it["is_closed"]) for it in as_json("bugs")["bugs"]] == [(bug, True)]


def test_a_night_does_not_close_a_bug_that_now_needs_one_more_change_of_a_link(
    tmp_path: Path,
) -> None:
    bug = bug_of(record_cuts(toy_target(tmp_path / "v1", "crash"), tmp_path / "v1.trace", (1, 2)))
    (known,) = _night(toy_target(tmp_path / "v2", "second-link"), status=1)["known"]
    assert (known["bug"]["bug"], known["finding"]) == (bug, "still-there")
