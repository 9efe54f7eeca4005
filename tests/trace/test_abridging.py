"""A failure or a result that is too large for a trace file is kept, with its messages cut short."""

import io
import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.cli.test_commands import as_json, winnow
from tests.minimize.test_certificate import CLAIM, LOGS
from tests.minimize.toy import failure, make_target
from winnow.minimize import certificate
from winnow.minimize.certificate import attached_log, build_result, log_name, verified
from winnow.testbed.recording import Recording
from winnow.trace import blocks
from winnow.trace.abridging import ABRIDGED, KEPT_BYTES, abridged
from winnow.trace.events import NO_CAUSE, Fate, Message
from winnow.trace.file import TraceWriter, encode_trace, parse_trace, read_trace


@pytest.fixture
def small_files(monkeypatch: pytest.MonkeyPatch) -> None:
    for module in (blocks, certificate):
        monkeypatch.setattr(module, "MAX_FILE_BYTES", 40 * 2**20)


def _messages(count: int) -> list[Message]:
    return [Message(0, ~0, ~0, os.urandom(2**16), NO_CAUSE, Fate.DELIVERED) for _ in range(count)]


@pytest.mark.usefixtures("small_files")
@pytest.mark.parametrize(("count", "is_abridged"), [(400, False), (1000, True)])
def test_a_burst_that_outgrows_its_trace_still_leaves_every_record(
    count: int, is_abridged: bool
) -> None:
    log, stream = parse_trace(LOGS[1]), io.BytesIO()
    recording = Recording(writer := TraceWriter(stream, log.header))
    for record in (*_messages(count), *log.records):
        recording.add(record)
    recording.write_all()
    assert recording.loss is None and (ABRIDGED in recording.warnings) == is_abridged
    writer.finish(log.summary)
    assert parse_trace(stream.getvalue()).records[count:] == log.records


@pytest.mark.usefixtures("small_files")
@pytest.mark.parametrize(("count", "is_abridged"), [(80, False), (160, True)])
def test_a_result_whose_logs_do_not_fit_in_one_file_is_made_and_verifies(
    count: int, is_abridged: bool
) -> None:
    logs = {number: parse_trace(log) for number, log in LOGS.items()}
    large = {
        number: encode_trace(replace(log, records=[*log.records, *_messages(count)]))
        for number, log in logs.items()
    }
    result = parse_trace(build_result(CLAIM, large))
    assert verified(result).certificate == CLAIM
    assert (ABRIDGED in result.summary.warnings) == is_abridged


def test_every_command_reads_a_result_whose_messages_were_cut_to_the_least(tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", "def react(switch): raise KeyError('a bug')")
    as_json("minimize", failure(tmp_path, target / "target.toml", 1), "-o", tmp_path / "whole")
    whole = read_trace(tmp_path / "whole")
    claim = verified(whole).certificate
    logs = {
        it.number: encode_trace(abridged(attached_log(whole, log_name(it.number)), KEPT_BYTES[-1]))
        for it in claim.attempts
    }
    (result := tmp_path / "result.trace").write_bytes(build_result(claim, logs))
    assert ABRIDGED in winnow("show", result).stdout
    as_json("verify", result)
    as_json("replay", result, status=1)
    winnow("report", result, "-o", tmp_path / "page.html")
    winnow("export", result, "--format", "scenario", "-o", tmp_path / "test.jsonl")
