"""Cuts the two directions of a BGP session into named messages."""

from functools import partial

from winnow.protocols.bgp import HEADER_BYTES, MARKER, BgpSession
from winnow.testbed.wire.framing.pieces import FramingError, Piece, Split, Splitter


def bgp_splitters() -> tuple[Splitter, Splitter]:
    session = BgpSession()
    return partial(_split, session, False), partial(_split, session, True)


def _split(session: BgpSession, is_reply: bool, stream: bytes) -> Split:
    pieces, start = [], 0
    while len(stream) - start >= HEADER_BYTES:
        length_at = start + len(MARKER)
        end = start + int.from_bytes(stream[length_at : length_at + 2])
        if not stream.startswith(MARKER, start) or end - start < HEADER_BYTES:
            raise FramingError(f"no BGP message begins with {stream[start:][:HEADER_BYTES].hex()}")
        if end > len(stream):
            break
        pieces.append(Piece(stream[start:end], session.label(stream[start:end], is_reply)))
        start = end
    return pieces, stream[start:]
