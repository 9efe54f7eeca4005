"""Breaks the controller's calls to its store at the moment when they carry one piece of news.

    recorded    link 2-4 fails, a dropped message breaks replica 0's connection, and it calls again
    rewritten   link 2-4 fails, the store's answers are held, and then the connection is reset

A connection that breaks can lose three things, and the recording seldom shows which one mattered:
a request, an answer, or what the store would have announced before the caller was back. So there is
a form for each. Each goes to one replica, which is chosen by its part: the one that has to pass the
news on, the one that is master where the harm showed, or the one that leads the others.

A diagnosis ties a lost frame to the news that was missed, so other forms may then hit all replicas.
Nothing ties a switch with no master to its cause, so there no fault is wider than the accident.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from winnow.replay.attempt import Extra
from winnow.replay.graph import Edge
from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, after, before
from winnow.trace.events import Fate, Message, MessageRoute, Outcome
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering, Part, Selector

_OF_A_CHANNEL = ("channel-down", "channel-up", "channel-reset")
_FORMS_IN_A_SETTING = 2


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
    if recording.has_lost_its_master:
        # The calls for a recovery that came while a caller was away only had to wait.
        hit = [it for it in of_the_harm if not it.news.failure or _cut_a_call_short(recording, it)]
        yield from _of_the_last_break(recording, hit) if hit else ()
        return
    # A frame can also go wrong by news of something else, which has changed its route.
    of_routes = [each for each in breaks if each.news.is_change and recording.witness.path]
    latest = sorted(of_routes, key=lambda each: -each.news.number)
    latest = [each for each in latest[:1] if each.news in recording.recent]
    chosen = {it.news: it for it in (*of_the_harm[:1], *latest)}.values()
    blamed = recording.diagnosis.news_input
    for each in sorted(chosen, key=lambda each: each.news.number != blamed):
        forms = list(_for_a_frame(recording, each))
        yield from forms[:_FORMS_IN_A_SETTING]
        for setting in _settings(recording, each.news):
            yield from (_within(recording, setting, it) for it in forms[:_FORMS_IN_A_SETTING])
        yield from forms[_FORMS_IN_A_SETTING:]


def _cut_a_call_short(recording: FailedRun, accident: _Break) -> bool:
    """Whether the store's answer to a request that followed the news was lost, or never came.

    An announcement that was lost counts as well.
    """
    records, open_calls = recording.trace.records, set[int]()
    for record in records[accident.news.position :]:
        sent = records[record.message] if type(record) is Outcome else record
        if not (isinstance(record, Message | Outcome) and type(sent) is Message and sent.route):
            continue
        route, is_early = sent.route, sent.time_us / 1e6 < accident.call.at_s
        if route.channel != accident.call.route.channel:
            continue
        if not route.is_reply and is_early and record.fate is Fate.DELIVERED:
            kind = recording.fingerprinter.form_of(sent).kind
            if not recording.fingerprinter.is_like_chatter(kind):
                open_calls.add(route.connection)
        elif route.is_reply and record.fate is Fate.DELIVERED:
            open_calls.discard(route.connection)
        elif route.is_reply and is_early and record.fate is Fate.LOST:
            return True
    # On a connection that is newer than the news, what goes unanswered is only a greeting.
    older = (call for call in _new_calls(recording) if call.at_s < accident.news.at_s)
    return any(call.route.connection in open_calls for call in older)


def _of_the_last_break(recording: FailedRun, breaks: list[_Break]) -> Iterator[Rewrite]:
    # If a failure's calls broke too, its recovery may only have brought that harm to light.
    accident = next((each for each in breaks if each.news is breaks[0].news.failure), breaks[0])
    if accident.news.failure and not all(each.news.failure for each in breaks):
        return iter(())  # an earlier loss of the switch may just as well be to blame
    faults = [each.fault for each in breaks if each.news is accident.news]
    is_deafness = _broke_only_subscriptions(recording, faults)
    forms = _for_a_mastership(recording, accident)
    return (each for each in forms if each.name.startswith("deaf") or not is_deafness)


def _breaks(recording: FailedRun) -> Iterator[_Break]:
    """Yields the news that each fault met, if it broke a connection. The latest fault is first."""
    calls = [it for it in _new_calls(recording) if not recording.is_cleared(it.replica, it.at_s)]
    for fault in (each for each in reversed(recording.steps) if calls and each.disturbs_calls):
        met = recording.met_by(fault)
        news = [it for it in met if it.is_change or (it.line.do in _OF_A_CHANNEL and it.switches)]
        # News of one thing is handled in turn, so a quick recovery had to wait for its failure.
        for step in (each for each in news if each.failure not in news):
            since_s = max(step.at_s, fault.at_s)
            until_s = min(fault.until_s, since_s + recording.grace_s) + 2 * recording.moment_s
            later = bisect_left(calls, since_s, key=lambda call: call.at_s)
            if later < len(calls) and calls[later].at_s <= until_s:
                yield _Break(fault, step, calls[later])


def _new_calls(recording: FailedRun) -> list[_NewCall]:
    calls: dict[int, _NewCall] = {}
    for request in recording.requests:
        if (route := request.route) and route.connection not in calls:
            calls[route.connection] = _NewCall(request.time_us / 1e6, ~request.source, route)
    # A `drop` breaks a connection too, though the caller may go on with a spare one that it had.
    drops = ((it, it.caught.route) for it in recording.steps if it.caught and it.line.do == "drop")
    spares = [
        calls[route.connection]._replace(at_s=drop.at_s + recording.moment_s)
        for drop, route in drops
        if route and route.connection in calls
    ]
    return sorted((*calls.values(), *spares), key=lambda call: call.at_s)


def _broke_only_subscriptions(recording: FailedRun, faults: list[PastInput]) -> bool:
    """Whether these faults are all drops, on connections over which nothing had lately been asked.
    They can then have lost no request, and no answer.
    """
    breaking = [each for each in faults if each.line.do != "hold"]
    for fault in breaking:
        if not (fault.caught and (dropped := fault.caught.route)):
            return False
        asked_s = (
            each.time_us / 1e6
            for each in recording.requests
            if each.route and each.route.connection == dropped.connection
        )
        if max(asked_s, default=fault.at_s) > fault.at_s - recording.grace_s / 8:
            return False
    return bool(breaking)


def _for_a_mastership(recording: FailedRun, accident: _Break) -> Iterator[Rewrite]:
    """Only the switch's master loses it or gets it back, so that no other news makes any calls."""
    news, route, switch = accident.news, accident.call.route, recording.hurt_switch
    master, *rivals = range(recording.target.replicas)
    own = Line("channel-reset", switch=switch, replica=master)
    losing = partial(_losing, recording, accident)
    requests, answers, announcements = _traffic_of(recording, route)
    form = partial(
        Rewrite,
        inputs=numbers_of((news.failure, news)),
        replaces=accident.fault.pair,
        part=recording.as_master_of(switch, master),
    )

    def make_way(others: list[int]) -> tuple[Extra, ...]:
        """What a backup has got wrong shows only once these others have let it take over."""
        return after(news.number, *_waiting(recording, [replace(own, replica=it) for it in others]))

    if news.failure:
        down, up = replace(own, do="channel-down"), replace(own, do="channel-up")
        lines = news.failure.rewritten(down), news.rewritten(up)
        for name, lost in (
            ("lost-answers", answers),
            ("lost-requests", requests),
            ("deaf-replica", announcements),
        ):
            extras = *before(news.number, SETTLE), *losing(lost, master), *make_way(rivals)
            yield form(name, extras=extras, lines=lines)
        return
    form = partial(form, lines=(news.rewritten(own),))
    yield form("lost-requests", extras=losing(requests, master))
    yield form("lost-answers", extras=losing(answers, master))
    for rival in rivals[:1]:
        yield form("deaf-rival", extras=(*losing(announcements, rival), *make_way(rivals[1:])))


def _for_a_frame(recording: FailedRun, accident: _Break) -> Iterator[Rewrite]:
    news, fault, (_, caller, route) = accident.news, accident.fault, accident.call
    steps = _needed_with(recording, news)
    plain = _within(recording, steps, Rewrite("", (news.number,), replaces=fault.pair))
    # What the failure has caused must be over, or its calls would be the ones that are lost.
    rest = before(news.number, SETTLE) if news.failure else ()
    losing, everyone = partial(_losing, recording, accident), range(recording.target.replicas)
    requests, answers, announcements = _traffic_of(recording, route)

    def form(name: str, *extras: Extra, part: Part | None = None) -> Rewrite:
        return replace(plain, name=name, extras=(*rest, *extras), part=part)

    for office in recording.offices[:1] if recording.has_shares else ():
        # The leader must hear the news from the store, so it gives up the switches that report it.
        aside = [Line("channel-reset", switch=each, replica=caller) for each in news.switches]
        extras = before(news.number, *aside, replace(SETTLE, wait_s=recording.moment_s))
        deaf = losing(announcements, caller)
        yield form("deaf-leader", *extras, *deaf, part=Part(caller, logged=office))
    yield form("deaf-replicas", *losing(announcements, *everyone))
    at_the_harm = recording.as_master_of(recording.hurt_switch, caller)
    for each in (
        form("deaf-replica", *losing(announcements, caller), part=at_the_harm),
        form("reset-first", *before(news.number, _reset(route, caller)), part=at_the_harm),
    )[: 1 + (fault.at_s < news.at_s)]:
        yield replace(each, is_at_one_replica=True)
    yield form("lost-requests", *losing(requests, *everyone))
    if answers != announcements:
        yield form("lost-answers", *losing(answers, *everyone))
    # The callers give up by themselves, and only on the connections where they wait for an answer.
    given_up_s = min(accident.call.at_s - news.at_s + recording.moment_s, recording.grace_s / 4)
    if KINDS[fault.line.do].delays and given_up_s > 2 * recording.moment_s:
        late = Line(
            "settle", wait_s=round(given_up_s, 3), orderings=(Ordering(then=announcements),)
        )
        yield form("late-answers", *after(news.number, late))


def _traffic_of(recording: FailedRun, route: MessageRoute) -> tuple[Selector, Selector, Selector]:
    """Selects the requests on a port, all that the store sends there, and what it announces.

    Announcements are the commonest kind that it sends long after it was last asked anything on that
    connection. If it has no such kind, all that it sends counts.
    """
    fingerprinter, unasked = recording.fingerprinter, Counter[Selector]()
    asked_us: dict[int, int] = {}  # by connection
    for each in recording.messages():
        if not (each.route and each.route.channel == route.channel):
            continue
        if not each.route.is_reply:
            asked_us[each.route.connection] = each.time_us
        elif each.time_us - asked_us.get(each.route.connection, 0) > 1e6 * recording.UNDER_WAY_S:
            unasked[fingerprinter.form_of(each).content] += 1
    requests = Selector(channel=route.channel, sender_process=route.sender)
    answers = replace(requests, sender_process=route.receiver)
    return requests, answers, max(unasked, key=unasked.__getitem__, default=answers)


def _losing(
    recording: FailedRun, accident: _Break, lost: Selector, *callers: int
) -> tuple[Extra, ...]:
    """Holds these messages from the news on, and then resets these callers' connections."""
    route = accident.call.route
    if len(callers) == 1:
        end = "sender" if lost.sender_process == route.sender else "receiver"
        lost = replace(lost, **{end: callers[0]})
    *others, last = _waiting(recording, [_reset(route, each) for each in callers])
    last = replace(last, orderings=(Ordering(then=lost, since=len(callers)),))
    return after(accident.news.number, *others, last)


def _reset(route: MessageRoute, caller: int) -> Line:
    return Line("channel-reset", replica=caller, process=route.sender, channel=route.channel)


def _waiting(recording: FailedRun, lines: list[Line]) -> list[Line]:
    """Makes these lines go in together, once the controller has done all that it can."""
    return [*(replace(first, wait_s=recording.moment_s) for first in lines[:1]), *lines[1:]]


def _needed_with(recording: FailedRun, news: PastInput) -> list[PastInput]:
    """The news, and the inputs that leave what is hurt as it was at the end of the recording."""
    last = next(filter(recording.is_about_the_harm, reversed(recording.steps)), news)
    is_undone = last.failure and recording.is_about_the_harm(news)
    return [*filter(None, (news.failure, news, news.recovery if is_undone else None))]


def _settings(recording: FailedRun, news: PastInput) -> Iterator[list[PastInput]]:
    """Yields further inputs without which the missed news may do no harm."""
    # What was missed may have kept the controller from getting later news right.
    blamed = recording.diagnosis.news_input or 0
    if wrong := [it for it in recording.steps if it.number == blamed > news.number]:
        yield wrong
    # A backup may have missed it. That shows once the backup takes over, with what it knew before.
    later = (it for it in reversed(recording.steps) if it.number > news.number and it.is_at_master)
    if takeover := next((it for it in later if KINDS[it.line.do].cuts_off), None):
        earlier = (it for it in reversed(recording.steps) if it.number < news.number)
        known = next(filter(recording.is_about_the_harm, earlier), None)
        yield [*filter(None, (known and known.failure, known, takeover))]
    # The frame may take its recorded path only while other links are down.
    if recording.witness.path and (down := recording.down_at_the_end()):
        yield down


def _within(recording: FailedRun, steps: list[PastInput], form: Rewrite) -> Rewrite:
    """Adds recorded inputs to a form. The callers must be back before those that follow the news,
    and done with those before it, or the wrong calls would break.
    """
    first, last, numbers = form.inputs[0], form.inputs[-1], numbers_of(steps)
    waiting = [each for each in numbers if each > last] + [first] * (numbers[0] < first)
    waits = (Edge("wait", each, seconds=recording.moment_s) for each in waiting)
    inputs = tuple(sorted({*form.inputs, *numbers}))
    return replace(form, inputs=inputs, edges=(*form.edges, *waits))
