"""Lists the rules that put a strong fault in the place of an accident.

To add one, write a function that looks for the accident in a `FailedRun`, and list it here. It must
offer nothing if the recording lacks that accident, or its fault may set off another bug.
"""

from winnow.diagnosis.record import Diagnosis
from winnow.replay.rewrites import calls, outages, unfinished, views
from winnow.replay.rewrites.recording import FailedRun
from winnow.replay.rewrites.rewrite import Rewrite
from winnow.trace.events import Trace

# Those that need the most particular accident come first.
_RULES = (
    views.split_view,
    unfinished.unanswered_question,
    unfinished.unfinished_operation,
    unfinished.unfinished_writing,
    unfinished.unfinished_warmup,
    calls.broken_calls,
    outages.quick_restart,
    outages.long_outage,
    outages.lone_leader,
    views.common_view,
)


def rewrites_of(trace: Trace, diagnosis: Diagnosis | None) -> tuple[Rewrite, ...]:
    """Returns the strong faults that a failing trace suggests, the likeliest first."""
    recording = diagnosis and FailedRun(trace, diagnosis)
    if not (recording and recording.steps):
        return ()
    offered = dict.fromkeys(rewrite for rule in _RULES for rewrite in rule(recording))
    allowed = (each for each in offered if all(map(recording.allows, each.new_lines)))
    return tuple(sorted(allowed, key=lambda each: each.inputs[-1] < recording.recent[-1].number))
