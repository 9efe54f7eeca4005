"""`winnow minimize` and `winnow verify`, on the sample controller."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.corpus import Case, make_case, without_bug
from tests.cli.test_commands import WINNOW, as_json, winnow
from winnow.trace.file import encode_trace, read_trace

JOBS = str(max(1, min(4, len(os.sched_getaffinity(0)) // 2)))


@pytest.fixture(scope="module")
def case(tmp_path_factory: pytest.TempPathFactory) -> Case:
    return make_case("half-handshake", 1, "small", tmp_path_factory.mktemp("corpus"))


def stop_when_it_has(entries: Path, text: str, command: list[str], how: signal.Signals) -> str:
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as search:
        while not (entries.exists() and text in entries.read_text()):
            assert search.poll() is None
            time.sleep(0.05)
        search.send_signal(how)
        _, said = search.communicate()
    assert search.returncode == (130 if how == signal.SIGINT else -how)
    return said


def test_a_search_that_is_stopped_twice_still_ends_at_the_cause(case: Case, tmp_path: Path) -> None:
    out, entries = tmp_path / "minimal.trace", tmp_path / "minimal.trace.work" / "entries.jsonl"
    arguments = ["minimize", str(case.path), "-o", str(out), "--jobs", JOBS]
    stop_when_it_has(entries, '"reproduced"', [WINNOW, *arguments], signal.SIGKILL)
    said = stop_when_it_has(entries, '"in_batch":true', [WINNOW, *arguments], signal.SIGINT)
    assert "Carrying on" in said
    assert "The same command carries on" in said

    ended = winnow(*arguments, "--json")
    assert ended.returncode == 0, ended.stderr
    answer = json.loads(ended.stdout)
    assert answer["certificate"]["subsequence"]["inputs"] == list(case.cause)
    assert answer["certificate"]["replays"] == 5
    assert all(f"[cause-{number}]" in ended.stderr for number in (1, 2, 3))
    assert f"winnow replay {out}" in ended.stderr
    assert not entries.parent.exists()

    assert as_json("verify", out, "--logs", tmp_path / "logs")["inputs"] == 3
    assert len(list((tmp_path / "logs").iterdir())) >= 5
    assert "[cause-1]" in winnow("show", out).stdout
    assert as_json("replay", out, "--times", "3", status=1)["reproduced"] >= 1


def test_a_search_that_had_already_ended_still_tells_its_result(case: Case, tmp_path: Path) -> None:
    places = ["-o", str(tmp_path / "minimal.trace"), "--work", str(tmp_path / "work")]
    arguments = ["minimize", str(case.path), *places, "--jobs", JOBS, "--no-topology", "--json"]
    first, again = winnow(*arguments), winnow(*arguments)
    assert json.loads(again.stdout)["replays"] == json.loads(first.stdout)["replays"]
    assert "seconds" in json.loads(again.stdout)
    assert "[cause-1]" in again.stderr


def test_a_trace_that_will_not_come_back_exits_with_4(case: Case, tmp_path: Path) -> None:
    trace = read_trace(case.path)
    header = replace(trace.header, target=without_bug(trace.header.target, case.bug))
    mended, out = tmp_path / "mended.trace", tmp_path / "minimal.trace"
    mended.write_bytes(encode_trace(replace(trace, header=header)))
    answer = as_json("minimize", mended, "-o", out, "-j", JOBS, "--max-replays", "12", status=4)
    assert answer["certificate"] is None
    assert "budget" in answer["reason"]
    assert not out.exists()


def test_a_trace_is_not_overwritten_by_its_own_result(case: Case) -> None:
    assert "another one" in as_json("minimize", case.path, "-o", case.path, status=2)["error"]


def test_a_trace_with_no_violation_is_refused(case: Case, tmp_path: Path) -> None:
    trace, clean = read_trace(case.path), tmp_path / "clean.trace"
    clean.write_bytes(encode_trace(replace(trace, summary=replace(trace.summary, violation=None))))
    assert "no violation" in as_json("minimize", clean, "-o", tmp_path / "out", status=2)["error"]


def test_a_trace_that_is_no_result_does_not_verify(case: Case) -> None:
    assert "no certificate" in as_json("verify", case.path, status=2)["error"]
