"""Finds out, for `winnow check`, what passes over the connections between a target's processes."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from winnow.onboarding.sniffing import as_toml, fits, is_tls, suggest_framing
from winnow.testbed.channels.owners import sockets_of
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Message, Trace
from winnow.trace.targets.layout import Layout

_ESTABLISHED = "01"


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
    """Names the pairs of processes that have a direct TCP connection at this moment. Winnow is not
    in between, so it can neither record nor partition their traffic.
    """
    owners = {
        inode: member.id
        for member in testbed.supervisor.members
        for pid in member.pids()
        for inode in sockets_of(pid)
    }
    ends = {ports: owners[inode] for ports, inode in _tcp_connections() if inode in owners}
    pairs = {
        tuple(sorted((owner.name, other.name)))
        for (near, far), owner in ends.items()
        if (other := ends.get((far, near), owner)) != owner
    }
    return sorted(f"{one} and {other}" for one, other in pairs)


def _tcp_connections() -> Iterator[tuple[tuple[str, str], str]]:
    """Yields the local and remote port, and the inode, of each established TCP connection on this
    machine. See proc_net(5).
    """
    for table in ("/proc/net/tcp", "/proc/net/tcp6"):
        with suppress(OSError):
            for row in map(str.split, Path(table).read_text().splitlines()[1:]):
                if row[3] == _ESTABLISHED:
                    yield (row[1].partition(":")[2], row[2].partition(":")[2]), row[9]
