"""Replays of a planted bug that leave logs, as real ones do."""

import random
import secrets
from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

from tests.minimize.planted import Bug
from winnow.replay.attempt import ATTEMPT, Attempt, Subsequence
from winnow.trace.events import Header, Input, Record, Summary, Trace
from winnow.trace.file import encode_trace
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target import Target

TARGET = Target("planted", ("true",))


def log_of(bug: Bug, subsequence: Subsequence, attempt: Attempt) -> Trace:
    header = Header(attempt.run_id, "replay", 0.0, TARGET, bug.outline().topology)
    line = Line("switch-down", switch=1)
    records: list[Record] = [Input(0, number, line, None, True) for number in subsequence.inputs]
    summary = Summary(len(records), len(records), 1.0, 0.5, 0.01, attempt.violation)
    return Trace(header, records, summary, {ATTEMPT: msgpack.encode(attempt)})


def replay_with_log(bug: Bug, subsequence: Subsequence, log: Path, *_: object) -> Attempt:
    attempt = replace(bug.attempt(subsequence, random.Random()), run_id=secrets.token_hex(16))
    log.write_bytes(encode_trace(log_of(bug, subsequence, attempt)))
    return attempt
