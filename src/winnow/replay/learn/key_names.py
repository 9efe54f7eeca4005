"""Takes apart the texts in a message to or from a store, with no knowledge of its protocol.

/locks/switch-7/5b1e09c4-77d2-0000000003    a text
5b1e09c4                                    its id, which is random
locks switch 7                              its stem, which stays the same from run to run
locks switch                                its family
"""

import binascii
import re
from contextlib import suppress
from functools import lru_cache

from winnow.trace.scenarios.shapes import is_text

_TEXT = re.compile(rb"[A-Za-z0-9+/=_.:-]{5,200}")
# Such a text is more likely to be a field of the protocol, a version or a lease.
_WORD_OR_NUMBER = re.compile(rb"[a-z_:]+|[A-Z_]+|[\d.:-]+")
_PRINTED, _LONG_NUMBER = re.compile(rb"[ -~]{3,}"), re.compile(rb"\d{5,}")
# A switch's number or a counter that is padded with zeros is no id.
_ID = re.compile(r"(?<![0-9a-f])(?!0000)([0-9a-f]{8,})[0-9a-f-]*")
_COUNTER = re.compile(r"(?<!\d)\d{10}$")


@lru_cache(maxsize=4096)
def readable(key: bytes) -> str:
    """The key as a person would read it. JSON carries bytes in base64."""
    with suppress(binascii.Error):
        plain = binascii.a2b_base64(key, strict_mode=True)
        if plain.isascii() and is_text(plain):
            return plain.decode()
    return key.decode()


def ids_in(text: bytes) -> list[str]:
    return _ID.findall(readable(text))


def id_in(text: bytes) -> str:
    return next(iter(ids_in(text)), "")


def stem_of(text: bytes) -> str:
    """A name's words and numbers, without its id."""
    return " ".join(re.findall(r"[A-Za-z]{2,}|\d+", _COUNTER.sub("", _ID.sub("", readable(text)))))


def family_of(key: bytes) -> str:
    """The key's words, without its numbers and ids."""
    words = re.findall(r"[A-Za-z]{2,}", re.sub(r"\b[0-9a-f]+\b", "", readable(key)))
    return " ".join(words) or "/"


def texts_in(data: bytes) -> tuple[bytes, ...]:
    return tuple(text for text in _TEXT.findall(data) if not _WORD_OR_NUMBER.fullmatch(text))


def wording_of(data: bytes) -> bytes:
    """What a request says, less the binary counters and long numbers that change with each try."""
    body = data.rpartition(b"\r\n\r\n")[2]
    return b" ".join(_PRINTED.findall(_LONG_NUMBER.sub(b"", body)))


def names(text: bytes, thing: int | str | None) -> bool:
    """Whether a text has a host's name, or a switch's number, perhaps padded or in hexadecimal."""
    if thing is None:
        return False
    forms = (
        re.escape(thing) if isinstance(thing, str) else rf"([sd][a-z]*)?0*{thing}|0x?0*{thing:x}"
    )
    return bool(re.search(rf"(?<![^\W_])({forms})(?![^\W_])", _ID.sub("", readable(text))))
