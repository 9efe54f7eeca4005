"""Learns a controller's kinds of message from one recording, and which of them are heartbeats.

kinds.py finds the kinds, and beats.py finds those that are sent on a timer. A target file can
overrule what is periodic, under [fingerprints].
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase

from msgspec.structs import replace

from winnow.replay.learn.beats import periodic_labels
from winnow.replay.learn.fingerprints import ControllerProfile, Fingerprinter
from winnow.replay.learn.kinds import learn_dialect, stream_of
from winnow.trace.events import Message, StateChange, Trace
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import Fingerprints, Target

_RECORDS_SAMPLED = 40_000
# These types of message always count as periodic, since in a run full of faults their intervals are
# often too uneven to show it. ChatterFilter still recognizes those that an input has caused.
_PROBES = (
    "ECHO_*",
    "MULTIPART_*",
    "PACKET_IN",
    "PACKET_OUT",
    "READ_*",
    "GNMI_GET_*",
    "GNMI_SAMPLE",
)


def learn_profile(trace: Trace, overrides: Fingerprints) -> ControllerProfile:
    # The end of a trace is where its bug is, and usually its longest stretch without an input.
    records = trace.records[-_RECORDS_SAMPLED:]
    events = [each for each in records if isinstance(each, (Message, StateChange))]
    profile = _learn_streams(events, trace.header.target)
    fingerprinter = Fingerprinter(profile)
    named = [(fingerprinter.form_of(event).name, event) for event in events]
    names = {name for name, _ in named}
    periodic = periodic_labels(named, records) | _named(names, ["*/unreadable"])
    overruled = _named(names, overrides.not_periodic)
    periodic = (periodic | _named(names, overrides.periodic)) - overruled
    return replace(profile, periodic=periodic, probes=_named(names, _PROBES) - overruled)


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
    # Winnow's switches show which controller is master. Switches that the target brings do not.
    followed = None if target.openflow.own_switches else layout.controller
    # A router has its place in the network, as a machine that is no replica has.
    replicated = [it.name for it in layout.processes.values() if not (it.on or target.routers)]
    return ControllerProfile(
        dialects,
        frozenset(name for name in replicated if name != followed),
        {port: process.name for port, process in layout.owners.items()},
    )


def _named(names: Iterable[str], patterns: Sequence[str]) -> frozenset[str]:
    """Returns the names of the message types that match any of the target file's glob patterns.

    A pattern may leave details out: "FLOW_MOD" matches "FLOW_MOD add", and "ack" matches an ack of
    any size.
    """
    return frozenset(
        name
        for name in names
        for pattern in patterns
        if any(fnmatchcase(name, pattern + rest) for rest in ("", " *", "/*"))
    )
