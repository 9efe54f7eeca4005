import logging
import os
import subprocess
import time
from contextlib import closing
from logging.handlers import RotatingFileHandler
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.toy import make_target
from tests.testbed.toys import LINK_DOWN, SETTLE, all_of, run, toy
from winnow.testbed.logs import stray_logs
from winnow.testbed.logs.log_files import LogFile
from winnow.trace.events import StateChange
from winnow.trace.targets.target import Target, TargetFile
from winnow.trace.targets.target_file import load_target


def test_a_log_is_followed_through_half_lines_rotation_and_truncation(tmp_path: Path) -> None:
    path, lines = tmp_path / "log", list[str]()
    log = LogFile(lambda: path, lines.append)
    log.read()
    path.write_text("first\nsec")
    log.read()
    with path.open("a") as stream:
        stream.write("ond\n")
    path.rename(tmp_path / "log.1")
    path.write_text("after the rotation\n")
    log.read()
    path.write_text("anew\n")
    log.read()
    log.close()
    assert lines == ["first", "second", "after the rotation", "anew"]


@pytest.mark.parametrize("anew", [["banner"], ["banner", "more"], ["a longer banner"]])
def test_a_log_that_is_emptied_and_filled_between_two_looks_is_read_anew(
    tmp_path: Path, anew: list[str]
) -> None:
    path, lines = tmp_path / "log", list[str]()
    path.touch()
    with closing(LogFile(lambda: path, lines.append)) as log:
        log.read()
        for life in (["banner"], anew, [], anew, anew):
            path.write_text("".join(f"{line}\n" for line in life))
            log.read()
            log.read()
            assert lines == life
            lines.clear()
        with path.open("a") as stream:
            stream.write("appended\n")
        log.read()
    assert lines == ["appended"]


def lines_after_overwriting(path: Path, old: str, *pieces: str) -> list[str]:
    path.write_text(old)
    lines = list[str]()
    with closing(LogFile(lambda: path, lines.append)) as log, path.open("r+") as stream:
        log.read()
        lines.clear()
        for piece in pieces:
            stream.write(piece)
            stream.flush()
            log.read()
    return lines


@pytest.mark.parametrize(
    "pieces",
    [["lost\n"], ["up\n"], ["lost\n", "leaving\n"], ["a line that is longer than both\n", "on\n"]],
)
def test_a_log_that_is_overwritten_in_place_gives_its_new_lines_and_no_old_one(
    tmp_path: Path, pieces: list[str]
) -> None:
    lines = lines_after_overwriting(tmp_path / "log", "born\nleading\n", *pieces)
    assert lines == "".join(pieces).splitlines()


def test_a_line_that_is_written_over_its_like_is_seen(tmp_path: Path) -> None:
    assert lines_after_overwriting(tmp_path / "log", "ready\n", "ready\n") == ["ready"]


def test_a_line_that_replaces_old_text_far_into_a_log_is_seen(tmp_path: Path) -> None:
    start = "loading\n" * 20_000
    pieces = start, "lost\n", "leaving for good\n"
    lines = lines_after_overwriting(tmp_path / "log", f"{start}leading\n", *pieces)
    assert lines == "".join(pieces).splitlines()


@pytest.mark.parametrize(("appended", "looks"), [("", 1), ("more\n", 30), ("more\n", 0)])
def test_a_change_far_into_a_log_is_seen_though_its_writer_closes_the_file_at_once(
    tmp_path: Path, appended: str, looks: int
) -> None:
    filler, lines = "loading\n" * 20_000, list[str]()
    (path := tmp_path / "log").write_text(f"{filler}fine!\n{filler}")
    os.utime(path, (1, 1))
    with closing(LogFile(lambda: path, lines.append)) as log:
        log.pass_over()
        with path.open("r+") as stream:
            stream.write(f"{filler}ERROR\n{filler}{appended}")
        for _ in range(looks or 1):
            log.read(is_last=not looks)
        assert sorted(lines) == ["ERROR", *appended.split()]
        log.read(is_last=True)
        assert lines.count("ERROR") == 1


def test_old_lines_do_not_count_again_if_a_log_is_touched_read_or_skipped(tmp_path: Path) -> None:
    (path := tmp_path / "log").write_text("ready\n")
    lines = list[str]()
    with closing(LogFile(lambda: path, lines.append)) as log:
        log.read()
        os.utime(path, (1, 1))
        log.read()
        with path.open("r+b", buffering=0) as reader, path.open("r+b", buffering=0) as writer:
            reader.read()
            log.read()
            writer.seek(0, os.SEEK_END)
            writer.write(b"leading\n")
            log.read()
    assert lines == ["ready", "leading"]


def test_a_restarted_replica_that_writes_over_its_old_log_is_heard_again(tmp_path: Path) -> None:
    command = ("sh", "-c", 'exec "$@" 1<> {state_dir}/log', "sh", *toy().command)
    target = replace(toy(), command=command, logs=("{state_dir}/log",))
    restart = [{"do": f"controller-{do}", "replica": 0} for do in ("crash", "start")]
    lines = LINK_DOWN, SETTLE, *restart, SETTLE, LINK_DOWN | {"do": "link-up"}
    assert len(all_of(run(tmp_path, target, *lines), StateChange)) == 4


def logging_to_a_file(target: Target) -> Target:
    command = ("sh", "-c", '"$@" >> {state_dir}/log 2>&1; exit $?', "sh", *target.command)
    return replace(target, command=command, logs=("{state_dir}/log",))


def test_a_line_in_a_log_file_is_a_state_change(tmp_path: Path) -> None:
    trace = run(tmp_path, logging_to_a_file(toy()), LINK_DOWN)
    assert [change.name for change in all_of(trace, StateChange)] == ["rerouted"] * 2


def test_a_crash_is_known_by_the_error_in_its_log_file(tmp_path: Path) -> None:
    violation = run(tmp_path, logging_to_a_file(toy(MODE="crash")), LINK_DOWN).summary.violation
    assert violation and violation.witnesses[0].place == "ValueError: no port #"


def test_a_log_that_came_with_the_targets_files_is_no_part_of_the_run(tmp_path: Path) -> None:
    target, stale = toy(), TargetFile("log", b"rerouted 7\n")
    command = ("sh", "-c", '"$@" >> {here}/log', "sh", *target.command)
    target = replace(target, command=command, logs=("{here}/log",), files=(*target.files, stale))
    changes = all_of(run(tmp_path, target, LINK_DOWN), StateChange)
    assert [change.groups for change in changes] == [(("count", "1"),)] * 2


def _log_with_rotations(path: Path, kept_files: int, *lines: str) -> None:
    with closing(RotatingFileHandler(path, maxBytes=1, backupCount=kept_files)) as handler:
        for line in lines:
            handler.emit(logging.makeLogRecord({"msg": line}))
            time.sleep(0.02)  # or the files could have the same time


@pytest.mark.parametrize(("kept_files", "read", "has_lost"), [(9, "abcd", False), (1, "acd", True)])
def test_a_log_that_rotates_often_between_two_looks_is_read_whole_or_known_not_to_be(
    tmp_path: Path, kept_files: int, read: str, has_lost: bool
) -> None:
    path = tmp_path / "app.log"
    lines: list[str] = []
    with closing(LogFile(lambda: path, lines.append)) as log:
        for batch in ("a", "bcd"):
            _log_with_rotations(path, kept_files, *batch)
            log.read()
    assert ("".join(lines), log.has_lost_lines) == (read, has_lost)


def test_neither_an_old_rotated_file_nor_a_wipe_counts_against_a_log(tmp_path: Path) -> None:
    path = tmp_path / "app.log"
    (tmp_path / "app.log.5").write_text("old\n")
    lines: list[str] = []
    with closing(LogFile(lambda: path, lines.append)) as log:
        log.pass_over()
        for life in ("ab", "cd"):
            log.note_start()
            _log_with_rotations(path, 9, *life)
            log.read()
            for each in tmp_path.glob("app.log*"):
                each.unlink()
    assert ("".join(lines), log.has_lost_lines) == ("abcd", False)


@pytest.mark.parametrize(
    ("rotation", "read", "has_lost"),
    [
        ("mv app.log app.log.$N; gzip app.log.$N", "abcd", False),
        ("mv app.log old/app-2026-01-0$N.log; gzip old/*.log", "abcd", False),
        ("mv app.log old/app.log.$N", "abcd", False),
        ("cp app.log app.log.$N; : > app.log", "abcd", False),
        ("gzip < app.log > app.log.$N.gz; : > app.log", "abcd", False),
        ("gzip < app.log > app.log.1.gz; rm app.log", "acd", True),
        ("echo unreadable > app.log.$N.zst; rm app.log", "ad", True),
    ],
)
def test_a_log_that_is_compressed_copied_or_moved_between_two_looks_is_read_or_known_not_to_be(
    tmp_path: Path, rotation: str, read: str, has_lost: bool
) -> None:
    (tmp_path / "old").mkdir()
    subprocess.run("echo stale | gzip > app.log.9.gz", shell=True, cwd=tmp_path, check=True)
    path, lines = tmp_path / "app.log", list[str]()
    with closing(LogFile(lambda: path, lines.append, lines.append)) as log:
        log.pass_over()
        path.write_text("a\n")
        log.read()
        script = f"for line in b c d; do N=$((N + 1)); {rotation}; echo $line >> app.log; done"
        subprocess.run(f"N=0; {script}", shell=True, cwd=tmp_path, check=True)
        log.read()
        log.read(is_last=True)
    assert ("".join(sorted(lines)), log.has_lost_lines) == (read, has_lost)


@pytest.mark.parametrize(
    ("script", "ending"),
    [
        ("echo FATAL | gzip > log.1.gz", "violated"),
        ("echo FATAL 1<> log", "unknown"),
        ("touch log", "clean"),
    ],
)
def test_a_forbidden_line_in_a_compressed_file_or_over_its_like_does_not_pass(
    tmp_path: Path, script: str, ending: str
) -> None:
    target = toy()
    files, check = (*target.files, TargetFile("log", b"FATAL\n")), target.check
    target = replace(target, logs=("log",), files=files, check=replace(check, never=("FATAL",)))
    write = {"do": "run", "replica": 0, "command": ["sh", "-c", script]}
    assert run(tmp_path, target, write).summary.outcome.ending == ending


_CALL_SYSLOG = "socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).connect_ex('OUTSIDE')"
_CALL_A_PORT = (
    "socket.socket(type=socket.SOCK_DGRAM).connect_ex(('127.0.0.1', %d))"  # sends nothing
)


@pytest.mark.parametrize(
    ("code", "why"),
    [
        (_CALL_SYSLOG, "system's log"),
        (f"{_CALL_SYSLOG}; open('log', 'a')", ""),
        (_CALL_A_PORT % 514, "or a server"),
        (_CALL_A_PORT % 53, ""),
        ("open('OUTSIDE', 'w').write('FATAL')", "logged to moved"),
        ("open('OUTSIDE', 'w').write('fine')", ""),
    ],
    ids=[
        "syslog",
        "syslog beside a log for errors",
        "a log server",
        "another port",
        "an outside file",
        "a harmless one",
    ],
)
def test_a_silent_log_does_not_pass_if_it_may_have_moved_out_of_the_run(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, code: str, why: str
) -> None:
    monkeypatch.setattr(stray_logs, "_SYSTEMS_LOGS", [tmp_path / "moved"] * ("connect" in code))
    code = f"time.sleep(0.1); react = id; {code.replace('OUTSIDE', str(tmp_path / 'moved'))}"
    top = 'logs = ["log"]\nprepare = ["touch", "log"]'
    target = load_target(make_target(tmp_path / "toy", code, top=top))
    target = replace(target, check=replace(target.check, never=("FATAL",)))
    summary = run(tmp_path, target, LINK_DOWN).summary
    assert not summary.violation
    assert why in summary.unjudged if why else not summary.unjudged
