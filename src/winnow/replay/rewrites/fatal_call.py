"""Has a key change just before the request of which a replica died.

    recorded    a replica reconnects and lists the keys, /ports/6 goes, and it dies as it reads that
    rewritten   its connection is reset, its request for /ports/6 is held, and switch 6 goes down

Three things are read from the recording: which request that was, what set the replica off on the
calls that led to it, and which input changes that key.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from winnow.replay.graph import Edge
from winnow.replay.learn.key_names import names, readable, texts_in
from winnow.replay.rewrites.breaking import StoreTraffic
from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, after, before
from winnow.trace.events import Message
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import SETTLE, Line

_DYING_S = 1.0  # from the answer that a process dies of until its exit, at most


def quoted_request(recording: FailedRun) -> Iterator[Rewrite]:
    """Goes by the request with a text that the error has too."""
    return _overtaking(recording, _quoted(recording))


def last_request(recording: FailedRun) -> Iterator[Rewrite]:
    """Goes by the last request that names a key, if the error quotes none."""
    texts = [] if _quoted(recording) else _last_texts(recording, _DYING_S)
    return _overtaking(recording, [it for it in texts if it[1] in recording.store_calls.keys])


def _last_texts(recording: FailedRun, within_s: float) -> list[tuple[Message, bytes]]:
    crashed, since_s = recording.crashed_replica, recording.trace.summary.seconds - within_s
    own = [] if crashed is None else [it for it in recording.requests if it.source == ~crashed]
    return [(it, text) for it in own if it.time_us / 1e6 > since_s for text in texts_in(it.data)]


def _quoted(recording: FailedRun) -> list[tuple[Message, bytes]]:
    """The byte that gives a text's length may look like its first letter."""
    texts = _last_texts(recording, recording.grace_s)
    parts = ((request, part) for request, text in texts for part in (text[1:], text))
    quoted = (each for each in parts if readable(each[1]) in recording.witness.text)
    return sorted(quoted, key=lambda each: len(each[1]))


def _overtaking(recording: FailedRun, requests: list[tuple[Message, bytes]]) -> Iterator[Rewrite]:
    for request, key in requests[-1:]:
        replica = ~request.source
        kind = recording.fingerprinter.form_of(request).content
        held = replace(kind, sender=replica, contains=key.decode())
        # A process may rest for a moment between its error and its exit.
        ending = [
            replace(it, wait_s=recording.moment_s)
            for it in (Line("release", selector=held), SETTLE)
        ]
        name, (*setting, trigger) = _what_set_it_off(recording, request)
        for news, line in _changes_of(recording, key):
            opening = before(news.number, *setting, Line("hold", selector=held), trigger)
            extras = *opening, *after(news.number, *ending)
            aim = Edge("aim", news.number, first=held, seconds=recording.grace_s / 2)
            inputs = numbers_of((None if line else news.failure, news))
            # Another replica has to pass the news on.
            switch = line.switch if line else next(iter(news.switches), None)
            part = recording.as_master_of(switch, (replica + 1) % recording.target.replicas)
            lines = (news.rewritten(line),) if line else ()
            yield Rewrite(name, inputs, extras, (aim,), lines, part=part)


def _what_set_it_off(recording: FailedRun, request: Message) -> tuple[str, list[Line]]:
    """That is its start if this is its first connection since then, and otherwise a new one."""
    replica, route = ~request.source, request.route
    assert route
    lines = (it for it in recording.recent if it.line.replica == replica)
    starts = (it for it in lines if KINDS[it.line.do].starts_process)
    start = next((it for it in starts if it.line.process in (None, recording.controller)), None)
    if start:
        sent = (
            it for it in recording.requests if it.source == request.source and it.route != route
        )
        earlier = (
            it for it in sent if start.at_s < it.time_us / 1e6 < request.time_us / 1e6 - _DYING_S
        )
        if all(recording.store_calls.keys.isdisjoint(texts_in(each.data)) for each in earlier):
            kill = Line("controller-crash", replica=replica, process=recording.controller)
            return "overtaken-at-a-start", [kill, SETTLE, replace(kill, do="controller-start")]
    return "overtaken-at-a-reconnection", [StoreTraffic(recording, route).reset(replica)]


def _changes_of(recording: FailedRun, key: bytes) -> Iterator[tuple[PastInput, Line | None]]:
    """Yields recorded inputs, each with the line that goes in instead, if any.

    A key of a switch may have changed since its master failed. The switch's failure does that too.
    """
    changes = [each for each in recording.recent if each.is_change]
    named = [it for it in changes if any(names(key, each) for each in (it.line.host, *it.switches))]
    switches = [each for each in recording.trace.header.topology.switches if names(key, each)]
    yield from ((each, None) for each in (named or changes * (not switches))[:1])
    for line in (Line("switch-down", switch=each) for each in switches[:2]):
        if line not in (replace(each.plain, id=None) for each in named[:1]):
            yield recording.stand_in_before(recording.trace.summary.seconds), line
