"""Finds the news whose calls to the store a fault has broken, if the harm is a frame.

    recorded    link 2-4 fails, a dropped message breaks replica 0's connection, and it calls again
    rewritten   link 2-4 fails, the store's announcements are held, and the connection is reset

missed_news.py has the forms in which that news is then lost.
"""

from bisect import bisect_left
from collections.abc import Iterator

from winnow.replay.rewrites.breaking import BrokenCall, NewCall
from winnow.replay.rewrites.missed_news import for_a_frame
from winnow.replay.rewrites.recording import FailedRun
from winnow.replay.rewrites.rewrite import Rewrite

_OF_A_CHANNEL = ("channel-down", "channel-up", "channel-reset")


def broken_calls(recording: FailedRun) -> Iterator[Rewrite]:
    if recording.has_lost_its_master:
        return iter(())
    breaks = list(_breaks(recording))
    of_the_harm = [each for each in breaks if recording.is_about_the_harm(each.news)]
    # A frame can also go wrong by news of something else, which has changed its route.
    of_routes = [each for each in breaks if each.news.is_change and recording.witness.path]
    latest = sorted(of_routes, key=lambda each: -each.news.number)
    latest = [each for each in latest[:1] if each.news in recording.recent]
    return for_a_frame(recording, [*of_the_harm[:1], *latest])


def _breaks(recording: FailedRun) -> Iterator[BrokenCall]:
    """Yields the news that each fault met, if it broke a connection. The latest fault is first."""
    calls = _new_calls(recording)
    for fault in (each for each in reversed(recording.steps) if calls and each.disturbs_calls):
        met = recording.met_by(fault)
        news = [it for it in met if it.is_change or (it.line.do in _OF_A_CHANNEL and it.switches)]
        # News of one thing is handled in turn, so a quick recovery had to wait for its failure.
        for step in (each for each in news if each.failure not in news):
            since_s = max(step.at_s, fault.at_s)
            until_s = min(fault.until_s, since_s + recording.grace_s) + 2 * recording.moment_s
            later = bisect_left(calls, since_s, key=lambda call: call.at_s)
            if later < len(calls) and calls[later].at_s <= until_s:
                yield BrokenCall(fault, step, calls[later])


def _new_calls(recording: FailedRun) -> list[NewCall]:
    calls: dict[int, NewCall] = {}
    for request in recording.requests:
        if (route := request.route) and route.connection not in calls:
            calls[route.connection] = NewCall(request.time_us / 1e6, ~request.source, route)
    # A `drop` breaks a connection too, though the caller may go on with a spare one that it had.
    drops = ((it, it.caught.route) for it in recording.steps if it.caught and it.line.do == "drop")
    spares = [
        calls[route.connection]._replace(at_s=drop.at_s + recording.moment_s)
        for drop, route in drops
        if route and route.connection in calls
    ]
    return sorted((*calls.values(), *spares), key=lambda call: call.at_s)
