"""Cuts long messages short in a trace that could otherwise not be kept at all.

Every record stays in its place, so the inputs, their causal order and the violation are all there.
Only the ends of long messages are missing, and the trace's warnings say so.
"""

from msgspec.structs import replace

from winnow.trace.events import Message, Record, Trace

ABRIDGED = "long messages were cut short in this trace, which had no room for them"
# How many bytes of a message are kept: the first of these that leaves enough room.
KEPT_BYTES = (4096, 64, 8)


def abridged_record(record: Record, kept_bytes: int) -> Record:
    if type(record) is Message and len(record.data) > kept_bytes:
        return replace(record, data=record.data[:kept_bytes])
    return record


def abridged(trace: Trace, kept_bytes: int) -> Trace:
    warnings = (*dict.fromkeys((*trace.summary.warnings, ABRIDGED)),)
    return replace(
        trace,
        records=[abridged_record(each, kept_bytes) for each in trace.records],
        summary=replace(trace.summary, warnings=warnings),
    )
