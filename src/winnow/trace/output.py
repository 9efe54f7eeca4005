"""The last lines that the replicas wrote in a run, each with its place among the records.

They are an attachment and not records: they are for people, and no replay may wait for one. A line
that a replay should wait for is a `[[state]]` of the target.
"""

from collections.abc import Iterable

from msgspec import DecodeError, Struct, msgpack

from winnow.trace.events import Trace
from winnow.trace.targets.layout import machine_count

OUTPUT = "output"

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
    """Empty if the trace has none that makes sense. An earlier version of Winnow kept none."""
    try:
        lines = msgpack.decode(trace.attachments[OUTPUT], type=list[OutputLine])
    except (KeyError, DecodeError, UnicodeError):
        return []
    replicas = range(machine_count(trace.header.target))
    return [line for line in lines[-MOST_LINES:] if line.replica in replicas]
