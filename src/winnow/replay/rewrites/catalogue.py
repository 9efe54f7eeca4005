"""Lists the rules that put a strong fault in the place of an accident.

To add one, write a function that looks for the accident in a `FailedRun`, and list it here. Its
fault may set off another bug, and replay/recorded_bug.py then keeps that hit out of the result.
"""

from collections.abc import Callable, Iterable

from winnow.diagnosis.record import Diagnosis
from winnow.replay.learn.fingerprints import ControllerProfile
from winnow.replay.rewrites import (
    calls,
    fatal_call,
    no_master,
    outages,
    overtaken,
    unfinished,
    views,
    writes,
)
from winnow.replay.rewrites.recording import FailedRun
from winnow.replay.rewrites.rewrite import Rewrite
from winnow.trace.events import Trace
from winnow.trace.scenarios.fairness import fair_faults


def _beside_a_store(recording: FailedRun) -> list[Rewrite]:
    forms = [*overtaken.by_its_own_retry(recording), *calls.broken_calls(recording)]
    races = overtaken.by_the_next_change(recording)
    news = recording.diagnosis.news_input
    is_deafness = any(each.name.startswith("deaf") and news in each.inputs for each in forms[:1])
    forms = [*forms[:4], *races, *forms[4:]] if is_deafness else [*races, *forms]
    forms += (*no_master.forced_mishaps(recording), *outages.quick_restart(recording))
    if not any(each.has_stayed for each in recording.mishaps):
        forms += [*overtaken.by_rivals(recording)] or overtaken.by_rival_calls(recording)
    return forms


# Those that need the most particular accident come first.
_RULES: tuple[Callable[[FailedRun], Iterable[Rewrite]], ...] = (
    views.split_view,
    fatal_call.quoted_request,
    unfinished.unanswered_question,
    fatal_call.last_request,
    unfinished.unfinished_operation,
    unfinished.unfinished_writing,
    unfinished.unfinished_warmup,
    writes.unanswered_write,
    _beside_a_store,
    outages.long_outage,
    outages.lone_leader,
    views.common_view,
    views.late_view,
)


def rewrites_of(
    trace: Trace, diagnosis: Diagnosis | None, profile: ControllerProfile | None = None
) -> tuple[Rewrite, ...]:
    """Returns the strong faults that a failing trace suggests, the likeliest first."""
    recording = diagnosis and FailedRun(trace, diagnosis, profile)
    if not (recording and recording.steps):
        return ()
    offered = dict.fromkeys(rewrite for rule in _RULES for rewrite in rule(recording))
    fair = fair_faults(trace.header.target)
    allowed = (each for each in offered if all(map(fair.allows, each.new_lines)))
    # Missed news, or any mishap with the hurt switch, shows that an old accident still matters.
    if any(each.sort == "missed" or recording.has_lost_its_master for each in recording.mishaps):
        return tuple(allowed)
    return tuple(sorted(allowed, key=lambda each: each.inputs[-1] < recording.recent[-1].number))
