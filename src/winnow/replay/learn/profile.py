"""Learns from one recording how a controller's messages say their kind, and which are chatter.

In text, the kind is the first word that not all messages have: "update" in {"type":"update",...}.
In binary it is the first byte that alternates among a few values. Which forms keep a beat is worked
out in beats.py. A target file can overrule that under [fingerprints].
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase
from statistics import median

from msgspec.structs import replace

from winnow.replay.learn.beats import periodic_labels
from winnow.replay.learn.fingerprints import ChatterFilter, ControllerProfile, Fingerprinter
from winnow.replay.learn.sequels import learn_sequels
from winnow.trace.events import Input, Message, Node, StateChange, Trace
from winnow.trace.scenarios.lines import WAVE_S
from winnow.trace.scenarios.shapes import body_of, is_text, words_of
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import Fingerprints, Target

_RECORDS_SAMPLED = 40_000
_START_UP_SAMPLED = 10_000
_COMMON_SHARE = 0.98
_READABLE_SHARE = 0.9
_TAG_PLACES = 16
_FEW_TAGS = 12
_COUNTER_SHARE = 0.9
_DELAY_QUANTILE = 0.9
_MOST_JITTER = 5
_FEWEST_DELAYS = 8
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
    unreadable = _unreadable_channels(unlabelled, trace.header.target)
    readable = [
        each for each in unlabelled if not (each.route and each.route.channel in unreadable)
    ]
    profile = replace(_learn_kinds(readable), unreadable_channels=unreadable)
    fingerprinter = Fingerprinter(profile)
    named = [(fingerprinter.form_of(event).name, event) for event in events]
    periodic = periodic_labels(named, records) | unreadable
    names = {name for name, _ in named}
    overruled = _named(names, overrides.not_periodic)
    periodic = (periodic | _named(names, overrides.periodic)) - overruled
    profile = replace(profile, periodic=periodic, probes=_named(names, _PROBES) - overruled)
    # The start-up has a handshake for every switch, and the rest of a trace may have none.
    sampled = range(len(trace.records) - len(records), len(trace.records))
    positions = [*range(min(sampled.start, _START_UP_SAMPLED)), *sampled]
    forms = {
        at: (event, fingerprinter.form_of(event))
        for at in positions
        if isinstance(event := trace.records[at], Message | StateChange)
    }
    quiet_s, work = trace.summary.quiet_s, set()
    # Sequels show which of the messages that look like chatter are work, and those have sequels.
    for _ in range(2):
        chatter = ChatterFilter(trace.records, profile, quiet_s)
        work = {at for at, (_, form) in forms.items() if not chatter.is_chatter(at, form)}
        said = (
            (event, form, at in work)
            for at, (event, form) in forms.items()
            if isinstance(event, Message) and event.source < 0
        )
        profile = replace(profile, sequels=learn_sequels(said, quiet_s))
    moments = (
        (record.time_us, forms[at][1].kind if at in work else None)
        for at, record in zip(sampled, records, strict=True)
        if at in work or isinstance(record, Input)
    )
    return replace(profile, delays_s=_learn_delays(moments))


def _unreadable_channels(messages: list[Message], target: Target) -> frozenset[str]:
    """A read from such a stream may begin anywhere in a message, as with etcd's Raft traffic."""
    unreadable = set()
    for name, channel in Layout(target).channels.items():
        bodies = [
            body_of(each.data) for each in messages if each.route and each.route.channel == name
        ]
        with_a_kind = sum(is_text(body) or bool(words_of(body[:_TAG_PLACES])[0]) for body in bodies)
        if channel.framing == "opaque" and with_a_kind < _READABLE_SHARE * len(bodies):
            unreadable.add(name)
    return frozenset(unreadable)


def _learn_delays(moments: Iterable[tuple[int, str | None]]) -> dict[str, float]:
    """From the silence before each wave of work: next to none, unless a timer sends it.

    `moments` has the time of each input, and the time and kind of each piece of work.
    """
    silences_us: dict[str, list[int]] = defaultdict(list)
    last_of_kind_us: dict[str | None, int] = {}
    last_us = 0
    for time_us, kind in moments:
        if kind and time_us - last_of_kind_us.get(kind, 0) > 1e6 * WAVE_S:
            silences_us[kind].append(time_us - last_us)
        last_of_kind_us[kind] = last_us = time_us
    delays_s = {}
    for kind, some in silences_us.items():
        if len(some) >= _FEWEST_DELAYS:
            # What comes at once in a handshake may come late after a takeover. That is no jitter.
            high_us = sorted(some)[int(_DELAY_QUANTILE * len(some))]
            delays_s[kind] = min(high_us, _MOST_JITTER * median(some) + 1e6 * WAVE_S) / 1e6
    return delays_s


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
    """The first byte that alternates among a few values, even among one sender's messages."""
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
