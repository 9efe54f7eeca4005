"""Names for the things that a controller can be seen to do. We call each one a *sign*.

    to-switch FLOW_MOD delete      an OpenFlow message, by its direction, type and subtype
    peers append host              a message between replicas, by its first words
    peers on store: POST /v3/put   the same on a port that the target names, or by its label
    state leader                   a line of its log that the target file names

A sign says nothing of places, numbers or replicas, and depends on nothing but the message. So it
means the same in every run and on every topology, and workers can share what they learn about it.
"""

import re
from collections.abc import Iterator
from itertools import islice

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_of, full_type_of
from winnow.trace.events import Message, StateChange
from winnow.trace.scenarios.lines import Direction, Selector
from winnow.trace.scenarios.shapes import body_of, is_of_the_transport, is_text, name_in
from winnow.trace.targets.processes import PEER_PORT

Sign = str

_FROM_A_PREFIX_ON = re.compile(r" [0-9a-f.:]+/\d+.*")
_WORD = rb"[A-Za-z][A-Za-z_-]{2,23}"
# In JSON the keys are the same in most messages, and the values tell a vote from a heartbeat.
_JSON_VALUE = re.compile(rb'[:\[]\s*"(%s)\d?"(?!\s*:)' % _WORD)
_ANY_WORD = re.compile(rb"(?<!\w)%s(?!\w)" % _WORD)
# Further into a binary message, four letters in a row are more often chance than a name.
_BINARY_HEAD_BYTES = 48
_LETTERS = re.compile(rb"[A-Za-z][a-z_]{3,23}|[A-Z][A-Z_]{3,23}")
_HEX_LETTERS, _VOWEL = b"abcdefABCDEF", re.compile(rb"(?i)[aeiou]")
# A short name begins the message, or follows a small length or one of these marks.
_BEFORE_A_NAME = bytes(range(32)) + b' "./:'
_LONGEST_BY_CHANCE = 5


def sign_of(record: Message | StateChange) -> Sign | None:
    """Names the kind of a message or state change, such as "to-switch FLOW_MOD delete", with no
    switch or replica in it. Returns None for a keepalive, which tells nothing.
    """
    if isinstance(record, StateChange):
        return f"state {record.name}"
    data = record.data
    if record.source < 0 and record.dest < 0:
        return _peer_sign(record)
    if len(data) < 2 or class_of(data) is MessageClass.KEEPALIVE:
        return None
    return f"{'to-switch' if record.dest >= 0 else 'to-controller'} {full_type_of(data)}"


def selector_for(sign: Sign) -> Selector:
    """Turns the name of a kind of event, such as "to-switch FLOW_MOD", into a filter by which a
    scenario can hold, drop or wait for such events.

    For traffic between replicas it looks for one word, and so may match other messages too.
    """
    where, _, rest = sign.partition(" ")
    if where == "state":
        return Selector(state=rest)
    if named := re.fullmatch(r"peers on (\S+): (.*)", sign):
        return Selector(channel=named[1], contains=named[2])
    if where == "peers":
        return Selector(contains=rest.rpartition(" ")[2])
    direction: Direction = "to-switch" if where == "to-switch" else "to-controller"
    type_name, _, subtype = rest.partition(" ")
    return Selector(direction=direction, type=type_name, subtype=subtype or None)


def is_message(sign: Sign) -> bool:
    """Whether this name of a kind of event is that of a message, which can be held or dropped, and
    not that of a state change in a log.
    """
    return sign.startswith(("to-switch", "to-controller", "peers"))


def _peer_sign(message: Message) -> Sign | None:
    channel = message.route.channel if message.route else PEER_PORT
    if message.label:
        is_of_a_call = not is_of_the_transport(message.label)
        name = _FROM_A_PREFIX_ON.sub("", name_in(message.label))
        return f"peers on {channel}: {name}" if is_of_a_call else None
    words = [word.decode() for word in _first_words(body_of(message.data))]
    if channel == PEER_PORT:
        return " ".join(["peers", *words])
    return f"peers on {channel}: {''.join(words[-1:])}"


def _first_words(body: bytes) -> list[bytes]:
    if not is_text(body):
        return list(islice(_names_in_binary(body), 1))
    # The second value tells what a log entry or a request is about.
    values = list(dict.fromkeys(_JSON_VALUE.findall(body)))
    return values[:2] or _ANY_WORD.findall(body)[:1]


def _names_in_binary(body: bytes) -> Iterator[bytes]:
    """The whole words that begin in its head, without pieces of hexadecimal ids or random bytes."""
    for found in _LETTERS.finditer(body, 0, 2 * _BINARY_HEAD_BYTES):
        word, at = found[0], found.start()
        is_set_off = at == 0 or body[at - 1] in _BEFORE_A_NAME or len(word) > _LONGEST_BY_CHANCE
        if (
            at < _BINARY_HEAD_BYTES
            and is_set_off
            and word.strip(_HEX_LETTERS)
            and _VOWEL.search(word)
        ):
            yield word
