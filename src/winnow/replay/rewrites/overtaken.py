"""Holds one kind of call to the store, so that the next input surely overtakes it.

    recorded    a replica lists a queue in the store, and a rival leaves that queue 2 ms later
    rewritten   the replica's next kind of request is held until its rivals have left

The controller's work on one input takes several calls, and the recording does not show between
which two the next input had to fall. So there is a form for each kind of call that was under way.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import islice, pairwise

from msgspec.structs import replace

from winnow.replay.graph import Edge
from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, after, before
from winnow.trace.events import Fate, Message
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering, Selector

_MOST_KINDS = 4
_LOSSES_OF_A_CHANNEL = ("channel-down", "channel-reset")
_TEXT = re.compile(rb"[!-~]{6,80}")


def by_its_own_retry(recording: FailedRun) -> Iterator[Rewrite]:
    """Has the store get one kind of request twice as the hurt switch reboots, if the last news of
    that switch led to a request which its caller gave up, and made again.
    """
    about = (it for it in reversed(recording.steps) if recording.is_about_the_harm(it))
    news = next(about, None) if recording.has_lost_its_master else None
    if news is None:
        return
    for kind, patience_s in islice(_retries(recording, news), 1):
        down = Line("switch-down", switch=recording.hurt_switch)
        wait_s = round(patience_s + 2 * recording.moment_s, 3)
        end = Line("settle", wait_s=wait_s, orderings=(Ordering(then=kind),))
        extras = after(news.number, SETTLE, replace(down, do="switch-up"), end)
        yield Rewrite("overtaken-by-a-retry", (news.number,), extras, (), (news.rewritten(down),))


def _retries(recording: FailedRun, news: PastInput) -> Iterator[tuple[Selector, float]]:
    """Yields the kind of each request that repeats an unanswered one, and how much later it is."""
    answered_us: dict[int, list[int]] = defaultdict(list)  # by connection
    for each in recording.messages(news.position):
        if each.route and each.route.is_reply:
            answered_us[each.route.connection].append(each.time_us)
    firsts: dict[tuple[int, bytes], Message] = {}
    for request in _requests(recording, news, news.at_s + recording.grace_s / 2):
        first = firsts.setdefault((request.source, request.data), request)
        form, gap_us = recording.fingerprinter.form_of(request), request.time_us - first.time_us
        answers_us = answered_us[first.route.connection] if first.route else []
        was_answered = any(0 <= at_us - first.time_us < gap_us / 2 for at_us in answers_us)
        is_routine = was_answered or recording.fingerprinter.is_like_chatter(form.kind)
        # A greeting is repeated with each try to connect, and has nothing to do with the news.
        is_routine |= first.time_us / 1e6 > news.at_s + recording.moment_s + recording.UNDER_WAY_S
        if not is_routine and first.fate is not Fate.LOST and gap_us > 1e6 * recording.moment_s:
            yield form.content, gap_us / 1e6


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
        is_close = news.at_s - earlier.at_s < recording.UNDER_WAY_S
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
    start = next((it for it in own if it.line.do in ("controller-start", "controller-wipe")), None)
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
