"""The last lines that the replicas printed in a run, and when each came among the recorded events.

They are kept in an attachment of the trace, for people to read. A replay never waits for any of
this output. A log line that it should wait for must be declared as a `[[state]]` of the target.
"""

from collections.abc import Iterable

from msgspec import DecodeError, Struct, msgpack

from winnow.trace.events import Trace
from winnow.trace.targets.layout import machine_count

OUTPUT = "output"
EVIDENCE = "evidence"  # whole logs and more, if a farm was asked for them; see report/evidence.py

# Enough for all of a minimal trace and for the last bursts of a long one, at under a megabyte.
MOST_LINES = 2000
LONGEST_LINE = 400


class OutputLine(Struct, frozen=True, array_like=True, gc=False):
    before: int  # the position of the next record, when the line was read
    time_us: int
    replica: int
    text: str


def pack_output(lines: Iterable[OutputLine]) -> bytes:
    return msgpack.encode(list(lines))


def output_of(trace: Trace) -> list[OutputLine]:
    """The controller's output that a trace holds. It is empty if the trace has none, as old ones do
    not, or if that attachment is damaged.
    """
    try:
        lines = msgpack.decode(trace.attachments[OUTPUT], type=list[OutputLine])
    except (KeyError, DecodeError, UnicodeError):
        return []
    replicas = range(machine_count(trace.header.target))
    return [line for line in lines[-MOST_LINES:] if line.replica in replicas]
