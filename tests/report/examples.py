"""A small result, written by hand, in which an input races with a message."""

from msgspec import msgpack
from msgspec.structs import replace

from winnow.minimize.certificate import build_result
from winnow.minimize.entries import Certificate, NumberedAttempt, Original
from winnow.replay.attempt import ATTEMPT, Attempt, Subsequence
from winnow.trace.events import (
    NO_CAUSE,
    Connection,
    Fate,
    Header,
    Input,
    Message,
    Record,
    Settle,
    StateChange,
    Summary,
    Trace,
)
from winnow.trace.file import encode_trace
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import HostStart
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.violation import Hop, Violation, Witness

HOSTILE = '<img src=x onerror="document.title=`owned`"></style></title><script>alert(1)</script>'
BARRIER_REQUEST = bytes.fromhex("0414000800000007")
BARRIER_REPLY = bytes.fromhex("0415000800000007")
CRASH = Line("controller-crash", replica=0)
CUT = Line("link-down", a=1, b=3, after=Selector(state="leader"))


def trace_of(*lines: Line, words: str = "plain", topology: str = "leaf-spine:6") -> Trace:
    """`words` stands wherever a controller or a scenario may put text of its own."""
    records: list[Record] = [Connection(0, 3, 1, True), Settle(1000, SETTLE, 0, 0)]
    for number, line in enumerate(lines or (CRASH, CUT)):
        time_us = 100_000 * (number + 1)
        records += [
            Input(time_us, number, replace(line, id=words), 0, True),
            Message(time_us + 10, ~1, ~2, f"vote {words}\n".encode(), NO_CAUSE, Fate.DELIVERED),
            StateChange(time_us + 20, 1, "leader", (("leader", words),), NO_CAUSE),
            Message(time_us + 30, ~1, 3, BARRIER_REQUEST, NO_CAUSE, Fate.DELIVERED),
            Message(time_us + 40, 3, ~1, BARRIER_REPLY, NO_CAUSE, Fate.LOST),
        ]
    text = f"A frame is sent onto link 1-3, which is down. {words}"
    witness = Witness("dead-link", "link 1-3", text, ("h1", "h3"), (Hop(3, 3),), words)
    violation = Violation("blackhole", (witness,), after_input=1, since_input=0)
    header = Header("0" * 32, "record", 1.8e9, Target(words, ("true",), 3), load_topology(topology))
    inputs = sum(isinstance(record, Input) for record in records)
    summary = Summary(len(records), inputs, 2.0, 0.001, 0.01, violation, (), (words,) * 3)
    return Trace(header, records, summary)


def result_of(
    trace: Trace, last: Trace | None = None, starts: tuple[HostStart, ...] = (), inputs: int = 0
) -> bytes:
    """As if all five replays had gone just like the trace; or the last of them like `last`."""
    violation = trace.summary.violation
    assert violation is not None
    kept = Subsequence(tuple(range(inputs or trace.summary.inputs)), starts=starts)
    attempts, logs = [], {}
    for number in range(1, 6):
        attempt = Attempt("reproduced", kept.identity(), f"{number:032}", violation=violation)
        header = replace(trace.header, run_id=attempt.run_id, made_by="replay")
        run = last if last and number == 5 else trace
        attachments = {**run.attachments, ATTEMPT: msgpack.encode(attempt)}
        log = replace(run, header=header, attachments=attachments)
        attempts.append(NumberedAttempt(number, attempt))
        logs[number] = encode_trace(log)
    original = Original(trace.header.run_id, 2000, 160_000, 6, violation)
    return build_result(Certificate(kept, 1, tuple(attempts), (), original), logs)
