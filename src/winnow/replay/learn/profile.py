"""Learns from one recording how a controller's messages say their kind, and which are chatter.

In text, the kind is the first word that not all messages have: "update" in {"type":"update",...}.
In binary it is the first byte that takes a few values by turns. Which forms keep a beat is worked
out in beats.py. A target file can overrule that under [fingerprints].
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase

from msgspec.structs import replace

from winnow.replay.learn.beats import periodic_labels
from winnow.replay.learn.fingerprints import ControllerProfile, Fingerprinter
from winnow.replay.learn.sequels import learn_sequels
from winnow.trace.events import Message, Node, StateChange, Trace
from winnow.trace.shapes import body_of, is_text, words_of
from winnow.trace.target import Fingerprints

_RECORDS_SAMPLED = 40_000
_START_UP_SAMPLED = 10_000
_COMMON_SHARE = 0.98
_TAG_PLACES = 16
_FEW_TAGS = 12
_COUNTER_SHARE = 0.9
# In a run full of faults their beat is often too ragged to be seen. They change nothing by
# themselves, and where they are work they follow other work (see ChatterFilter).
_PROBES = ("ECHO_*", "MULTIPART_*", "PACKET_IN", "PACKET_OUT")


def learn_profile(trace: Trace, overrides: Fingerprints) -> ControllerProfile:
    # The end of a trace is where its bug is, and usually its longest stretch without an input.
    records = trace.records[-_RECORDS_SAMPLED:]
    events = [each for each in records if isinstance(each, Message | StateChange)]
    unlabelled = [
        each
        for each in events
        if isinstance(each, Message) and each.source < 0 and each.dest < 0 and not each.label
    ]
    profile = _learn_kinds(unlabelled)
    fingerprinter = Fingerprinter(profile)
    named = [(fingerprinter.form_of(event).name, event) for event in events]
    periodic = periodic_labels(named, records)
    periodic |= _named({name for name, _ in named}, (*_PROBES, *overrides.periodic))
    profile = replace(profile, periodic=periodic - _named(periodic, overrides.not_periodic))
    # The start-up has a handshake for every switch, and the rest of a trace may have none.
    first = trace.records[: max(min(len(trace.records) - _RECORDS_SAMPLED, _START_UP_SAMPLED), 0)]
    sent = [each for each in (*first, *records) if isinstance(each, Message) and each.source < 0]
    said = [(message, fingerprinter.form_of(message)) for message in sent]
    return replace(profile, sequels=learn_sequels(said, profile.periodic, trace.summary.quiet_s))


def _named(names: Iterable[str], patterns: Sequence[str]) -> frozenset[str]:
    """A pattern may leave out a type's second word, or all of a form but its kind."""
    return frozenset(
        name
        for name in names
        for pattern in patterns
        if any(fnmatchcase(name, pattern + rest) for rest in ("", " *", "/*"))
    )


def _learn_kinds(messages: list[Message]) -> ControllerProfile:
    step = max(1, len(messages) // 2000)
    sample = [(each.source, body_of(each.data)) for each in messages[::step]]
    counts = Counter(word for _, body in sample for word in set(words_of(body)[0]))
    has_words = max(counts.values(), default=0) > len(sample) / 4
    if has_words or all(is_text(body) for _, body in sample):
        common = (word for word, count in counts.items() if count >= _COMMON_SHARE * len(sample))
        return ControllerProfile(common_words=frozenset(common))
    return ControllerProfile(tag_offset=_find_tag(sample))


def _find_tag(sample: list[tuple[Node, bytes]]) -> int | None:
    """The first byte that takes a few values by turns, even among one sender's messages."""
    for place in range(min(_TAG_PLACES, *(len(body) for _, body in sample))):
        values = [(sender, body[place]) for sender, body in sample]
        by_sender = set(values)
        senders = {sender for sender, _ in values}
        is_few = len({value for _, value in values}) <= _FEW_TAGS
        if is_few and len(by_sender) > len(senders) and not _only_rises(values):
            return place
    return None


def _only_rises(values: list[tuple[Node, int]]) -> bool:
    """A term or a counter takes few values too."""
    latest: dict[Node, int] = {}
    rises = falls = 0
    for sender, value in values:
        rises += value > latest.get(sender, value)
        falls += value < latest.get(sender, value)
        latest[sender] = value
    return rises > 0 and rises >= _COUNTER_SHARE * (rises + falls)
