"""Holds one kind of call to the store, so that the next input surely overtakes it.

    recorded    a replica lists a queue in the store, and a rival leaves that queue 2 ms later
    rewritten   the replica's next kind of request is held until its rivals have left

The controller's work on one input takes several calls, and the recording does not show between
which two the next input had to fall. So there is a form for each kind of call that was under way.
"""

import re
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from statistics import median
from typing import NamedTuple

from msgspec.structs import replace

from winnow.replay.graph import Edge
from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, after, before
from winnow.trace.events import Fate, Message, MessageRoute
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering, Selector

_MOST_KINDS = 4
_COPIES = 5  # a store may skip a request whose caller has hung up, so two are often too few
_LOSSES_OF_A_CHANNEL = ("channel-down", "channel-reset")
_TEXT = re.compile(rb"[!-~]{6,80}")


def by_its_own_retry(recording: FailedRun) -> Iterator[Rewrite]:
    """Has the store get one kind of request several times as the hurt switch reboots, if the last
    news of that switch led to a request which its caller gave up, and made again.
    """
    for news in [*filter(recording.is_about_the_harm, recording.steps)][-1:]:
        until_s = news.at_s + recording.moment_s + recording.UNDER_WAY_S
        retries = [each for each in _retries(recording) if news.at_s <= each.first_s <= until_s]
        yield from _with_retries(recording, news, retries)


def by_an_earlier_retry(recording: FailedRun) -> Iterator[Rewrite]:
    """Does the same if a replica has made any request twice, and has not been master since."""
    retries = [it for it in _retries(recording) if not recording.is_cleared(it.replica, it.first_s)]
    return _with_retries(recording, recording.steps[-1], retries)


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
    switch = recording.hurt_switch
    losses = [
        each
        for each in recording.recent
        if each.line.do in _LOSSES_OF_A_CHANNEL and each.switches == [switch]
    ]
    losses = [each for each in losses if losses[0].at_s - each.at_s < recording.UNDER_WAY_S]
    if len({each.line.replica for each in losses}) < 2:
        return
    first = losses[-1]
    own = Line("channel-reset", switch=switch, replica=first.line.replica)
    rivals = [replace(own, replica=each) for each in range(recording.target.replicas)]
    rivals.remove(own)
    for kind in _kinds_of_request(recording, first, losses[0]):
        held = replace(kind, sender=own.replica)
        aimed = replace(rivals[0], after=held, within_s=2 * recording.moment_s)
        hold = Ordering(then=held, since=len(rivals) + 1)
        end = Line("settle", wait_s=recording.moment_s, orderings=(hold,))
        extras = after(first.number, aimed, *rivals[1:], end)
        yield Rewrite("overtaken-by-rivals", (first.number,), extras, (), (first.rewritten(own),))


def by_the_next_change(recording: FailedRun) -> Iterator[Rewrite]:
    """Keeps the calls for one change unfinished while the one comes that the controller got wrong,
    if that followed within moments.
    """
    changes = [each for each in recording.recent if each.is_change]
    for news, earlier in pairwise(changes):
        is_close = news.burst == earlier.burst and news.at_s - earlier.at_s < recording.UNDER_WAY_S
        if news.number != recording.diagnosis.news_input or not is_close:
            continue
        requests = _kinds_of_request(recording, earlier, news)
        calls = _requests(recording, earlier, news.at_s + recording.UNDER_WAY_S)
        routes = [each.route for each in calls[:1] if each.route]
        answers = [Selector(channel=it.channel, sender_process=it.receiver) for it in routes]
        wait_s = recording.moment_s / 2
        inputs = numbers_of((earlier.failure, earlier, news.failure, news))
        for held in (*answers, *requests):
            edges = (
                Edge("wait", news.number, seconds=wait_s),
                Edge("late", news.number, earlier.number, None, held, wait_s, is_at_settle=True),
            )
            yield Rewrite("overtaken-by-a-change", inputs, edges=edges)


def last_request(recording: FailedRun) -> Iterator[Rewrite]:
    """Has the last change come just before the request of which a replica died as it started.
    That request is known by a text that its error has too, such as the name of a key.
    """
    crashed = recording.crashed_replica
    own = (
        each for each in recording.recent if crashed is not None and each.line.replica == crashed
    )
    start = next((it for it in own if KINDS[it.line.do].starts_process), None)
    news = next((each for each in recording.recent if each.is_change), None)
    if not (start and news and start.number < news.number):
        return
    sent = _requests(recording, start, news.at_s + recording.grace_s)
    texts = ((it, text.decode()) for it in sent for text in _TEXT.findall(it.data))
    named = [
        (it, text) for it, text in texts if ~it.source == crashed and text in recording.witness.text
    ]
    for request, text in sorted(named, key=lambda each: len(each[1]))[-1:]:
        kind = recording.fingerprinter.form_of(request).content
        held = replace(kind, sender=crashed, contains=text)
        kill = Line("controller-crash", replica=crashed, process=recording.controller)
        lines = kill, SETTLE, Line("hold", selector=held), replace(kill, do="controller-start")
        aim = Edge("aim", news.number, first=held, seconds=recording.grace_s / 2)
        # A process may rest for a moment between its error and its exit.
        release, end = Line("release", selector=held), replace(SETTLE, wait_s=recording.moment_s)
        ending = after(news.number, replace(release, wait_s=recording.moment_s), end)
        extras, inputs = (*before(news.number, *lines), *ending), numbers_of((news.failure, news))
        # Another replica has to pass the news on.
        other = (~request.source + 1) % recording.target.replicas
        part = recording.as_master_of(next(iter(news.switches), None), other)
        yield Rewrite("overtaken-at-a-start", inputs, extras, (aim,), part=part)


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
