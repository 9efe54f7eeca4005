"""Lists the rules that put a strong fault in the place of an accident.

To add one, write a function that looks for the accident in a `FailedRun`, and list it here. It must
offer nothing if the recording lacks that accident, or its fault may set off another bug.
"""

from collections.abc import Callable, Iterable

from winnow.diagnosis.record import Diagnosis
from winnow.replay.rewrites import calls, outages, overtaken, unfinished, views
from winnow.replay.rewrites.recording import FailedRun
from winnow.replay.rewrites.rewrite import Rewrite
from winnow.trace.events import Trace
from winnow.trace.scenarios.fairness import fair_faults


def _beside_a_store(recording: FailedRun) -> list[Rewrite]:
    """Each of these accidents can leave a switch with no master, through a bug of its own, and no
    diagnosis tells those apart. So only the most particular one that the recording has is forced.
    """
    rules = overtaken.by_its_own_retry, calls.broken_calls, overtaken.by_rivals
    of_calls = next((forms for rule in rules if (forms := list(rule(recording)))), [])
    forms = [*of_calls, *outages.quick_restart(recording)]
    return forms or [*overtaken.by_an_earlier_retry(recording)]


# Those that need the most particular accident come first.
_RULES: tuple[Callable[[FailedRun], Iterable[Rewrite]], ...] = (
    views.split_view,
    overtaken.last_request,
    unfinished.unanswered_question,
    unfinished.unfinished_operation,
    unfinished.unfinished_writing,
    unfinished.unfinished_warmup,
    _beside_a_store,
    overtaken.by_the_next_change,
    outages.long_outage,
    outages.lone_leader,
    views.common_view,
    views.late_view,
)


def rewrites_of(trace: Trace, diagnosis: Diagnosis | None) -> tuple[Rewrite, ...]:
    """Returns the strong faults that a failing trace suggests, the likeliest first."""
    recording = diagnosis and FailedRun(trace, diagnosis)
    if not (recording and recording.steps):
        return ()
    offered = dict.fromkeys(rewrite for rule in _RULES for rewrite in rule(recording))
    fair = fair_faults(trace.header.target)
    allowed = (each for each in offered if all(map(fair.allows, each.new_lines)))
    return tuple(sorted(allowed, key=lambda each: each.inputs[-1] < recording.recent[-1].number))
