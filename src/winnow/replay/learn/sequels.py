"""Learns what nearly always comes next in a conversation between two nodes.

    update          ->  ack, the other way
    FEATURES_REQUEST  ->  MULTIPART_REQUEST port-desc  ->  ROLE_REQUEST

That serves twice. It tells the ack of an update from the ack of a heartbeat. And it tells what was
about to come when an input, or the crash that it caused, cut a conversation short: a recording
cannot show that, and yet a replay must hold it back.
"""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable

from winnow.replay.learn.fingerprints import AT_ONCE_S, Form, Sequel, ends_of
from winnow.trace.events import Message
from winnow.trace.scenarios.lines import WAVE_S

_USUAL_SHARE = 0.5
# A start-up has a crowd of handshakes at once, which are then slower than any batching delay.
_LEAST_PATIENCE_S = 0.03


def learn_sequels(said: Iterable[tuple[Message, Form, bool]], quiet_s: float) -> dict[str, Sequel]:
    """`said` has the messages that replicas sent, each with whether it is known to be work."""
    totals: Counter[str] = Counter()
    followers: dict[str, Counter[Sequel]] = defaultdict(Counter)
    latest: dict[Hashable, tuple[Message, Form]] = {}  # the work in each conversation
    for message, form, is_work in said:
        ends = frozenset(ends_of(message))
        if ends in latest:
            last, last_form = latest[ends]
            gap_s = (message.time_us - last.time_us) / 1e6
            is_reply = ends_of(message) != ends_of(last)
            # Of those that were sent in one go, only the last has a sequel.
            if is_reply or gap_s > (WAVE_S if form.kind == last_form.kind else 0):
                del latest[ends]
                totals[last_form.kind] += 1
                if gap_s <= (max(quiet_s, _LEAST_PATIENCE_S) if is_work else AT_ONCE_S):
                    followers[last_form.kind][Sequel(form.kind, form.content, is_reply)] += 1
        if is_work:
            latest[ends] = message, form
    usual = {kind: counts.most_common(1)[0] for kind, counts in followers.items()}
    return {
        kind: sequel
        for kind, (sequel, count) in usual.items()
        if count >= _USUAL_SHARE * totals[kind] and (sequel.is_reply or sequel.kind != kind)
    }
