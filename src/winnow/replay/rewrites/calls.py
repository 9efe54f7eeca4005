"""Breaks the controller's calls to its store at the moment when they carry one piece of news.

    recorded    link 2-4 fails, a dropped message breaks replica 0's connection, and it calls again
    rewritten   link 2-4 fails, the store's answers are held, and then the connection is reset

A connection that breaks can lose three things, and the recording seldom shows which one mattered:
a request, an answer, or what the store would have announced before the caller was back. So there is
a form for each. Nor does it show which replica will have the same part next time. So most forms hit
all replicas, but one hits a single replica, which then misses what the others do.
"""

from bisect import bisect_left
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from winnow.replay.attempt import Extra
from winnow.replay.graph import Edge
from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, after
from winnow.trace.events import MessageRoute
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import SETTLE, Action, Line, Ordering, Selector

# A switch that reboots loses its channel to its master, whichever replica that is.
_AT_EVERY_REPLICA: dict[Action, Action] = {"channel-down": "switch-down", "channel-up": "switch-up"}


class _NewCall(NamedTuple):
    """The first message on a new connection from the controller to another process."""

    at_s: float
    replica: int
    route: MessageRoute


class _Break(NamedTuple):
    fault: PastInput
    news: PastInput  # it came while that fault kept a replica from its store
    call: _NewCall  # by which that replica came back


def broken_calls(recording: FailedRun) -> Iterator[Rewrite]:
    breaks = list(_breaks(recording))
    of_the_harm = [each for each in breaks if recording.is_about_the_harm(each.news)]
    # A frame can also go wrong by news of something else, which has changed its route.
    of_routes = [each for each in breaks if each.news.is_change and recording.witness.path]
    latest = sorted(of_routes, key=lambda each: -each.news.number)
    chosen = {it.news: it for it in (*of_the_harm[:1], *latest[:1])}.values()
    blamed = recording.diagnosis.news_input
    for each in sorted(chosen, key=lambda each: each.news.number != blamed):
        forms = list(_forms(recording, each))
        yield from forms
        # The frame may take its recorded path only while other links are down.
        if (setting := recording.down_at_the_end()) and recording.witness.path:
            wider = (replace(it, inputs=tuple(sorted({*it.inputs, *setting}))) for it in forms[:2])
            yield from (it for it in wider if it not in forms)


def _breaks(recording: FailedRun) -> Iterator[_Break]:
    """Yields the news that each fault met, if it broke a connection. The latest fault is first."""
    calls = _new_calls(recording)
    for fault in (each for each in reversed(recording.steps) if calls and each.disturbs_calls):
        met = recording.met_by(fault)
        news = [each for each in met if each.is_change or each.line.do in _AT_EVERY_REPLICA]
        # News of one thing is handled in turn, so a quick recovery had to wait for its failure.
        for step in (each for each in news if each.failure not in news):
            later = bisect_left(calls, max(step.at_s, fault.at_s), key=lambda call: call.at_s)
            if later < len(calls) and calls[later].at_s <= fault.until_s + 2 * recording.moment_s:
                yield _Break(fault, step, calls[later])


def _new_calls(recording: FailedRun) -> list[_NewCall]:
    calls: dict[int, _NewCall] = {}
    for message in recording.messages() if recording.controller else ():
        route = message.route
        if route and route.connection not in calls and not route.is_reply:
            calls[route.connection] = _NewCall(message.time_us / 1e6, ~message.source, route)
    own = (call for call in calls.values() if call.route.sender == recording.controller)
    return [call for call in own if call.route.receiver != recording.controller]


def _forms(recording: FailedRun, accident: _Break) -> Iterator[Rewrite]:
    news, route = accident.news, accident.call.route
    steps = _needed_with(recording, news)
    lines = tuple(
        step.rewritten(Line(_AT_EVERY_REPLICA[step.line.do], switch=step.line.switch))
        for step in steps
        if step.line.do in _AT_EVERY_REPLICA
    )
    # The callers must be back before the next news, or its calls would break too.
    later = (step for step in steps if step.number > news.number)
    waits = tuple(Edge("wait", step.number, seconds=recording.moment_s) for step in later)
    plain = Rewrite("", numbers_of(steps), (), waits, lines, accident.fault.pair)
    resets = [
        Line("channel-reset", replica=replica, process=route.sender, channel=route.channel)
        for replica in range(recording.target.replicas)
    ]
    # What the failure has caused must be over, or its calls would be the ones that are lost.
    rest = (Extra(news.number, SETTLE),) if news.failure else ()

    def losing(sender: str, some: list[Line]) -> tuple[Extra, ...]:
        lost = Selector(channel=route.channel, sender_process=sender)
        if len(some) < len(resets):
            lost = replace(lost, receiver=some[0].replica)
        some = [replace(some[0], wait_s=recording.moment_s), *some[1:]]
        last = replace(some[-1], orderings=(Ordering(then=lost, since=len(some)),))
        return (*rest, *after(news.number, *some[:-1], last))

    fault, one = accident.fault, replace(resets[0], replica=accident.call.replica)
    at_one = partial(replace, plain, is_at_one_replica=True)
    if fault.at_s < news.at_s:
        just_before = tuple(Extra(news.number, reset) for reset in resets)
        yield replace(plain, name="reset-first", extras=(*rest, *just_before))
    yield replace(plain, name="lost-requests", extras=losing(route.sender, resets))
    yield replace(plain, name="lost-answers", extras=losing(route.receiver, resets))
    yield at_one(name="deaf-replica", extras=losing(route.receiver, [one]))
    # The callers give up by themselves, and only on the connections where they wait for an answer.
    answers = Ordering(then=Selector(channel=route.channel, sender_process=route.receiver))
    given_up_s = min(accident.call.at_s - news.at_s + recording.moment_s, recording.grace_s / 4)
    if KINDS[fault.line.do].delays and given_up_s > 2 * recording.moment_s:
        late = Line("settle", wait_s=round(given_up_s, 3), orderings=(answers,))
        yield replace(plain, name="late-answers", extras=(*rest, *after(news.number, late)))


def _needed_with(recording: FailedRun, news: PastInput) -> list[PastInput]:
    """The news, and the inputs that leave what is hurt as it was at the end of the recording."""
    last = next(filter(recording.is_about_the_harm, reversed(recording.steps)), news)
    is_undone = news.line.do == "channel-down" or (
        last.failure and recording.is_about_the_harm(news)
    )
    return [*filter(None, (news.failure, news, news.recovery if is_undone else None))]
