"""Finds out, for `winnow check`, what passes over the connections between a target's processes."""

from collections.abc import Iterator

from msgspec import Struct

from winnow.onboarding.sniffing import as_toml, fits, is_tls, suggest_framing
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Message, Trace
from winnow.trace.targets.layout import Layout


class ChannelReport(Struct, frozen=True):
    port: str
    framing: str
    messages: int
    is_encrypted: bool  # it carries TLS, and Winnow was given no keys for it
    is_framed: bool  # it has a framing, and its traffic fits that
    suggestion: str  # the settings of a framing that would fit, if it has none that does


def channel_reports(trace: Trace) -> Iterator[ChannelReport]:
    messages = [each for each in trace.records if isinstance(each, Message)]
    for port, spec in Layout(trace.header.target).channels.items():
        reads = [each for each in messages if each.route and each.route.channel == port]
        is_encrypted = not spec.tls and is_tls(reads)
        is_framed = spec.framing != "opaque" and fits(spec, reads)
        fitting = None if is_framed or is_encrypted else suggest_framing(reads)
        suggestion = as_toml(fitting) if fitting else ""
        yield ChannelReport(port, spec.framing, len(reads), is_encrypted, is_framed, suggestion)


def unseen_connections(testbed: Testbed) -> list[str]:
    """Names the pairs of processes that talk over a port which the target does not declare.
    Winnow neither records nor partitions that traffic.
    """
    pairs = {tuple(sorted(it.name for it in pair)) for pair in testbed.wiring.unrecorded_pairs()}
    return sorted(f"{one} and {other}" for one, other in pairs)
