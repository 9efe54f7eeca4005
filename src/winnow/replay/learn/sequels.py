"""Learns what nearly always comes next in a conversation between two nodes.

    update          ->  ack, the other way
    FEATURES_REQUEST  ->  MULTIPART_REQUEST port-desc  ->  ROLE_REQUEST

That serves twice. It tells the ack of an update from the ack of a heartbeat. And it tells what was
about to come when an input, or the crash that it caused, cut a conversation short: a recording
cannot show that, and yet a replay must hold it back.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Iterable

from winnow.replay.learn.fingerprints import Form, Sequel
from winnow.trace.events import Message, Node
from winnow.trace.lines import WAVE_S

_USUAL_SHARE = 0.5
# A start-up has a crowd of handshakes at once, which are then slower than any batching delay.
_LEAST_PATIENCE_S = 0.03


def learn_sequels(
    said: list[tuple[Message, Form]], periodic: Container[str], quiet_s: float
) -> dict[str, Sequel]:
    """`said` has the messages that replicas sent."""
    patience_us = 1e6 * max(quiet_s, _LEAST_PATIENCE_S)
    sequels = _sequels(said, periodic, {}, patience_us)
    # Once more, now that it is known which of the messages that look like chatter are work.
    return _sequels(said, periodic, sequels, patience_us)


def _sequels(
    said: Iterable[tuple[Message, Form]],
    periodic: Container[str],
    known: dict[str, Sequel],
    patience_us: float,
) -> dict[str, Sequel]:
    totals: Counter[str] = Counter()
    followers: dict[str, Counter[Sequel]] = defaultdict(Counter)
    latest: dict[tuple[Node, Node], tuple[Message, Form]] = {}  # the work in each conversation
    for message, form in said:
        ends = min(message.source, message.dest), max(message.source, message.dest)
        is_work = form.name not in periodic
        if ends in latest:
            last, last_form = latest.pop(ends)
            gap_us, is_reply = message.time_us - last.time_us, message.source != last.source
            if not is_reply and (
                not gap_us or (form.kind == last_form.kind and gap_us <= 1e6 * WAVE_S)
            ):
                # They were sent in one go, and what follows them follows the last.
                latest[ends] = (message, form) if is_work else (last, last_form)
                continue
            sequel = Sequel(form.kind, form.content, is_reply)
            totals[last_form.kind] += 1
            # Chatter that follows chatter is only the next beat.
            if gap_us <= patience_us and (is_work or last_form.name not in periodic):
                followers[last_form.kind][sequel] += 1
                is_work |= known.get(last_form.kind) == sequel
        if is_work:
            latest[ends] = message, form
    usual = {kind: counts.most_common(1)[0] for kind, counts in followers.items()}
    return {
        kind: sequel
        for kind, (sequel, count) in usual.items()
        if count >= _USUAL_SHARE * totals[kind]
    }
