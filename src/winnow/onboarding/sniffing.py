"""Guesses a port's *framing*, which is the rule for where each message ends in its stream of bytes,
from the traffic that was recorded on it without one.

Without a framing, each recorded message is what one read returned. Programs mostly write whole
messages, so the right framing is one that parses every connection, and whose messages end where the
reads did:

    reads                    00 03 a b c | 00 01 d 00 02 e f
    length of 2 bytes        00 03 a b c | 00 01 d | 00 02 e f      both reads end with a message
    length of 1 byte         00 | 03 a b c | 00 | 01 d | ...        so they do here, so wider wins
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from itertools import product

import msgspec

from winnow.testbed.wire.framing.pieces import FramingError
from winnow.testbed.wire.framing.splitters import FRAMINGS
from winnow.trace.events import Message
from winnow.trace.scenarios.shapes import is_text
from winnow.trace.targets.processes import ChannelSpec

_READS_SAMPLED = 400
_LEAST_READS = 4  # with fewer reads, random bytes could pass for a length field
_ALIGNED_SHARE = 0.8
_WIDTHS = (8, 4, 3, 2, 1)
_OFFSETS = range(13)
_MOST_UNCOUNTED = 24
_TLS_HANDSHAKE = b"\x16\x03"
# It spans several lines, and a fault that hit one of them would tear it. No framing fits it.
_REDIS_COMMAND = re.compile(rb"\*\d+\r\n\$\d+\r\n")


def is_tls(reads: Sequence[Message]) -> bool:
    """Whether the traffic on a port begins with a TLS handshake."""
    return bool(reads) and reads[0].data.startswith(_TLS_HANDSHAKE)


def suggest_framing(reads: Sequence[Message]) -> ChannelSpec | None:
    """Finds a rule for where messages end, such as "one on each line", that fits the traffic
    recorded on one port. Returns None if no rule that Winnow knows fits.
    """
    sample = reads[:_READS_SAMPLED]
    return next((spec for spec in _candidates(sample) if fits(spec, sample)), None)


def as_toml(spec: ChannelSpec) -> str:
    """Writes a rule for where messages end as keys of a target file, as in 'framing = "length",
    width = 2'.
    """
    fields = msgspec.to_builtins(spec).items()
    return ", ".join(f"{key} = {msgspec.json.encode(value).decode()}" for key, value in fields)


def _candidates(reads: Sequence[Message]) -> Iterator[ChannelSpec]:
    """Yields the message formats to try on a port's recorded traffic.

    Those that are least likely to fit by chance come first.
    """
    if not reads or any(_REDIS_COMMAND.match(each.data) for each in reads):
        return
    yield from (ChannelSpec("http2"), ChannelSpec("http1"))
    if all(is_text(each.data) for each in reads):
        # JSON that is spread over several lines must not be cut at each of them.
        lines, values = (_count(ChannelSpec(name), reads) for name in ("lines", "json"))
        yield ChannelSpec("json" if values and values != lines else "lines")
    yield ChannelSpec("json")
    if len(reads) < _LEAST_READS:
        return
    yield ChannelSpec("u32")
    # If all messages had the same length, any constant byte would pass for a length field, given
    # the right `uncounted`. So that is tried only if the lengths vary.
    others = range(1, _MOST_UNCOUNTED) if len({len(each.data) for each in reads}) > 2 else ()
    for uncounted in (None, 0, *others):
        for width, offset, is_big in product(_WIDTHS, _OFFSETS, (True, False)):
            yield ChannelSpec("length", offset, width, "big" if is_big else "little", uncounted)


def fits(spec: ChannelSpec, reads: Sequence[Message]) -> bool:
    return _count(spec, reads) > 0


def _count(spec: ChannelSpec, reads: Sequence[Message]) -> int:
    """How many messages the recorded traffic holds if it is cut by this format, or 0 if the format
    does not fit.
    """
    messages, ragged = 0, 0
    # HTTP is allowed reads that end within a message, because servers often write the head and the
    # body separately, and nothing parses as HTTP by chance.
    most_ragged = len(reads) if spec.framing == "http1" else (1 - _ALIGNED_SHARE) * len(reads)
    try:
        for found, is_aligned in _split(spec, reads):
            messages += found
            ragged += not is_aligned
            if ragged > most_ragged:
                return 0
    except FramingError:
        return 0
    return messages


def _split(spec: ChannelSpec, reads: Iterable[Message]) -> Iterator[tuple[int, bool]]:
    """Cuts recorded traffic into messages by this format.

    For each read from a socket, it yields how many messages that read completed, and whether it
    ended exactly at the end of one.
    """
    splitters = {}
    rests: dict[tuple[int, bool], bytes] = {}
    for read in reads:
        assert read.route
        connection, is_reply = way = read.route.connection, read.route.is_reply
        if connection not in splitters:
            splitters[connection] = FRAMINGS[spec.framing](spec)
        pieces, rests[way] = splitters[connection][is_reply](rests.get(way, b"") + read.data)
        yield len(pieces), not rests[way]
