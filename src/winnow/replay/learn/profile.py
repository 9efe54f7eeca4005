"""Learns from one recording how a controller's messages say their kind, and which are chatter.

kinds.py finds the kinds, and beats.py the forms that keep a beat. A target file can overrule the
latter under [fingerprints].
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase

from msgspec.structs import replace

from winnow.replay.learn.beats import periodic_labels
from winnow.replay.learn.fingerprints import ChatterFilter, ControllerProfile, Fingerprinter
from winnow.replay.learn.kinds import learn_dialect, stream_of
from winnow.replay.learn.sequels import learn_sequels
from winnow.trace.events import Message, StateChange, Trace
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import Fingerprints, Target

_RECORDS_SAMPLED = 40_000
_START_UP_SAMPLED = 10_000
# In a run full of faults their beat is often too ragged to be seen. They change nothing by
# themselves, and where they are work they follow other work (see ChatterFilter).
_PROBES = ("ECHO_*", "MULTIPART_*", "PACKET_IN", "PACKET_OUT")


def learn_profile(trace: Trace, overrides: Fingerprints) -> ControllerProfile:
    # The end of a trace is where its bug is, and usually its longest stretch without an input.
    records = trace.records[-_RECORDS_SAMPLED:]
    events = [each for each in records if isinstance(each, Message | StateChange)]
    profile = _learn_streams(events, trace.header.target)
    fingerprinter = Fingerprinter(profile)
    named = [(fingerprinter.form_of(event).name, event) for event in events]
    names = {name for name, _ in named}
    periodic = periodic_labels(named, records) | _named(names, ["*/unreadable"])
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
    quiet_s = trace.summary.quiet_s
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
    return profile


def _learn_streams(events: list[Message | StateChange], target: Target) -> ControllerProfile:
    layout = Layout(target)
    streams: dict[str, list[Message]] = defaultdict(list)
    for event in events:
        if isinstance(event, Message) and event.source < 0 and event.dest < 0:
            streams[stream_of(event)].append(event)
    opaque = {name for name, channel in layout.channels.items() if channel.framing == "opaque"}
    dialects = {
        stream: learn_dialect(some, not (some[0].route and some[0].route.channel in opaque))
        for stream, some in streams.items()
    }
    # The switches show which part each controller plays, unless they are the target's own.
    followed = None if target.openflow.own_switches else layout.controller
    return ControllerProfile(
        dialects,
        frozenset(
            name for name, each in layout.processes.items() if name != followed and not each.on
        ),
        {port: process.name for port, process in layout.owners.items()},
    )


def _named(names: Iterable[str], patterns: Sequence[str]) -> frozenset[str]:
    """A pattern may leave out a type's second word, or all of a form but its kind."""
    return frozenset(
        name
        for name in names
        for pattern in patterns
        if any(fnmatchcase(name, pattern + rest) for rest in ("", " *", "/*"))
    )
