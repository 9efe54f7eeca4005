"""Holds one kind of call to the store, so that the next input surely overtakes it.

    recorded    a replica lists a queue in the store, and a rival leaves that queue 2 ms later
    rewritten   the replica's next kind of request is held until its rivals have left

The controller's work on one input takes several calls, and the recording does not show between
which two the next input had to fall. So there is a form for each kind of call that was under way.
"""

from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator
from statistics import median
from typing import NamedTuple

from msgspec.structs import replace

from winnow.replay.graph import Edge
from winnow.replay.learn.key_names import names, texts_in
from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, after, before
from winnow.trace.events import Fate, Message, MessageRoute
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering, ReplicaName, Selector

_MOST_KINDS, _LAST_CALLS = 4, 30
_COPIES = 5  # a store may skip a request whose caller has hung up, so two are often too few
_LOSSES_OF_A_CHANNEL = ("channel-down", "channel-reset")


def by_its_own_retry(recording: FailedRun) -> Iterator[Rewrite]:
    """Has the store get one kind of request several times as the hurt switch reboots, if a replica
    has doubled a write, and has given a request up and made it again.
    """
    for mishap in [each for each in recording.mishaps if each.sort == "doubled"][:1]:
        own = (each for each in _retries(recording) if each.replica == mishap.replica)
        retries = [it for it in own if 0 <= mishap.at_s - it.first_s < recording.grace_s]
        yield from _with_retries(recording, recording.stand_in_before(mishap.at_s), retries)


class _Retry(NamedTuple):
    first_s: float  # when the request was first made
    replica: int
    kind: Selector
    patience_s: float  # until it was made again


def _with_retries(
    recording: FailedRun, news: PastInput, retries: list[_Retry]
) -> Iterator[Rewrite]:
    for kind, _ in Counter(each.kind for each in retries).most_common(1):
        down = Line("switch-down", switch=recording.hurt_switch)
        patience_s = median(each.patience_s for each in retries if each.kind == kind)
        wait_s = round(min(_COPIES * patience_s, 0.75 * recording.grace_s), 3)
        end = Line("settle", wait_s=wait_s, orderings=(Ordering(then=kind),))
        extras = after(news.number, SETTLE, replace(down, do="switch-up"), end)
        yield Rewrite("overtaken-by-a-retry", (news.number,), extras, (), (news.rewritten(down),))


def _retries(recording: FailedRun) -> Iterator[_Retry]:
    """Yields the requests that got no answer in time, if the harm is a switch with no master."""
    answered_us: dict[int, list[int]] = defaultdict(list)  # by connection
    for each in recording.messages():
        if each.route and each.route.is_reply:
            answered_us[each.route.connection].append(each.time_us)
    greetings: dict[MessageRoute | None, Message] = {}
    latest: dict[tuple[int, bytes], Message] = {}
    for request in recording.requests if recording.has_lost_its_master else ():
        first = latest.get((request.source, request.data), request)
        latest[request.source, request.data] = request
        greetings.setdefault(request.route, request)
        form, gap_us = recording.fingerprinter.form_of(request), request.time_us - first.time_us
        answers_us = answered_us[first.route.connection] if first.route else []
        since, until = (bisect(answers_us, first.time_us + us) for us in (0, gap_us / 2))
        is_routine = since < until or recording.fingerprinter.is_like_chatter(form.kind)
        # What opens a connection may be a greeting, which is repeated with each try to connect.
        is_routine |= greetings[first.route] is first
        is_a_timeout = recording.moment_s < gap_us / 1e6 < recording.grace_s / 4
        if is_a_timeout and not is_routine and first.fate is not Fate.LOST:
            yield _Retry(first.time_us / 1e6, ~first.source, form.content, gap_us / 1e6)


def by_rivals(recording: FailedRun) -> Iterator[Rewrite]:
    """Has the others lose the hurt switch while one replica's work on its own loss is unfinished,
    if several replicas lost that switch in quick succession.
    """
    losses = [
        each
        for each in recording.recent
        if each.line.do in _LOSSES_OF_A_CHANNEL and each.switches == [recording.hurt_switch]
    ]
    losses = [each for each in losses if losses[0].at_s - each.at_s < recording.UNDER_WAY_S]
    if len({each.line.replica for each in losses}) > 1:
        for kind in _kinds_of_request(recording, losses[-1], losses[0]):
            yield _with_rivals(recording, losses[-1], losses[-1].line.replica, kind)


def by_rival_calls(recording: FailedRun) -> Iterator[Rewrite]:
    """Does the same if the last calls that name that switch came from several replicas at once,
    whatever had caused them.
    """
    switch = recording.hurt_switch if recording.has_lost_its_master else None
    requests = recording.requests if switch is not None else []
    calls = [it for it in requests if any(names(text, switch) for text in texts_in(it.data))]
    kinds: dict[Selector, Message] = {}
    for last in calls[:-_LAST_CALLS:-1]:
        near = [it for it in calls if abs(it.time_us - last.time_us) < 1e6 * recording.UNDER_WAY_S]
        if any(each.source != last.source for each in near):
            kinds.setdefault(recording.fingerprinter.form_of(last).content, last)
    for kind, last in [*kinds.items()][:_MOST_KINDS]:
        stand_in = recording.stand_in_before(last.time_us / 1e6)
        yield _with_rivals(recording, stand_in, ~last.source, kind)


def _with_rivals(
    recording: FailedRun, first: PastInput, replica: ReplicaName | None, kind: Selector
) -> Rewrite:
    own = Line("channel-reset", switch=recording.hurt_switch, replica=replica)
    rivals = [replace(own, replica=it) for it in range(recording.target.replicas) if it != replica]
    held = replace(kind, sender=replica)
    aimed = replace(rivals[0], after=held, within_s=2 * recording.moment_s)
    hold = Ordering(then=held, since=len(rivals) + 1)
    end = Line("settle", wait_s=recording.moment_s, orderings=(hold,))
    extras = after(first.number, aimed, *rivals[1:], end)
    return Rewrite("overtaken-by-rivals", (first.number,), extras, (), (first.rewritten(own),))


def by_the_next_change(recording: FailedRun) -> Iterator[Rewrite]:
    """Keeps the calls for one change unfinished while the one comes that the controller got wrong,
    if that followed within moments.
    """
    for earlier, news in _close_changes(recording):
        requests = _kinds_of_request(recording, earlier, news)
        calls = _requests(recording, earlier, news.at_s + recording.UNDER_WAY_S)
        routes = [each.route for each in calls[:1] if each.route]
        answers = [Selector(channel=it.channel, sender_process=it.receiver) for it in routes]
        wait_s = recording.moment_s / 2
        inputs = numbers_of((earlier.failure, earlier, news.failure, news))
        kinds = *_held_meanwhile(recording, earlier, news), *_answers_alone(recording, earlier)
        for held in dict.fromkeys((*kinds, *answers, *requests)):
            edges = (
                Edge("wait", news.number, seconds=wait_s),
                Edge("late", news.number, earlier.number, None, held, wait_s, is_at_settle=True),
            )
            form = Rewrite("overtaken-by-a-change", inputs, edges=edges)
            yield _at_two_masters(recording, form, earlier, news)


def _close_changes(recording: FailedRun) -> Iterator[tuple[PastInput, PastInput]]:
    """Pairs the news with the change before it: one of the same thing, if that came so lately."""
    changes = [each for each in reversed(recording.steps) if each.is_change]
    for news in (each for each in changes if each.number == recording.diagnosis.news_input):
        earlier = (it for it in changes if it.number < news.number and it.burst == news.burst)
        close = [each for each in earlier if news.at_s - each.at_s < recording.UNDER_WAY_S]
        alike = (each for each in close if each.line.host and each.line.host == news.line.host)
        yield from ((next(alike, each), news) for each in close[:1])


def _at_two_masters(
    recording: FailedRun, form: Rewrite, earlier: PastInput, news: PastInput
) -> Rewrite:
    """One replica would handle two changes in their order. So if they were reported to two masters,
    and at the start one replica had both switches, that one first gives the second switch up.
    """
    one, other = ((*each.switches, None)[0] for each in (earlier, news))
    then, now = (
        {recording.master_of(switch, at) for switch in (one, other)}
        for at in (recording.steps[0], news)
    )
    part = recording.as_master_of(one, 0)
    if not (part and len(then) < len(now)):
        return form
    down = Line("channel-down", switch=other, replica=0)
    up = replace(down, do="channel-up", wait_s=recording.timeout_s)
    extras = before(form.inputs[0], down, up, SETTLE)
    return replace(form, extras=extras, part=part)


def _held_meanwhile(recording: FailedRun, earlier: PastInput, news: PastInput) -> list[Selector]:
    """The kinds of call that a recorded `hold` caught between these two inputs."""
    holds = (each for each in recording.steps if earlier.at_s <= each.at_s <= news.at_s)
    caught = (it.caught for it in holds if it.line.do == "hold" and it.caught and it.caught.route)
    return [recording.fingerprinter.form_of(each).content for each in caught]


def _answers_alone(recording: FailedRun, since: PastInput) -> list[Selector]:
    """The kind of answer to the first write after this input, if announcements can overtake it."""
    calls, fingerprinter = recording.store_calls, recording.fingerprinter
    if not calls.keys or calls.has_answers_behind_announcements:
        return []
    written_on = set()
    for each in recording.messages(since.position):
        if route := each.route:
            kind = fingerprinter.form_of(each).content
            if route.is_reply and route.connection in written_on:
                return [kind]
            if kind in calls.kinds_of_write:
                written_on.add(route.connection)
    return []


def _requests(recording: FailedRun, since: PastInput, until_s: float) -> list[Message]:
    return [it for it in recording.requests if since.at_s <= it.time_us / 1e6 <= until_s]


def _kinds_of_request(recording: FailedRun, first: PastInput, last: PastInput) -> list[Selector]:
    """The kinds that these inputs caused, in the reverse of the order in which they came up. The
    later in a sequence of calls one is, the more it relies on what the earlier ones have read.
    """
    fingerprinter = recording.fingerprinter
    sent = _requests(recording, first, last.at_s + recording.UNDER_WAY_S)
    forms = map(fingerprinter.form_of, sent)
    kinds = dict.fromkeys(it.content for it in forms if not fingerprinter.is_like_chatter(it.kind))
    return [*kinds][::-1][:_MOST_KINDS]
