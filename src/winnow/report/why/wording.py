"""Messages and log lines in words, with the fields that carry meaning and no ids or clocks.

    {"type":"beat","from":1,"seq":8812,"at":1799120259549038,"digest":4108050209}
    type:beat from:1 seq:· at:· digest:4108050209

Nothing is known of the controller, so a value is taken for an id or a clock if it is the time of
day in some unit, if it is a long random word or a long number that is called an id, or if it is
another each time that a message is repeated. Addresses and ports get the names of their hosts and
neighbours.
"""

import base64
import re
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress

from msgspec.structs import replace

from winnow.fabric.by_protocol import describe_message
from winnow.report.why.cookies import Cookies
from winnow.trace.events import Input, Message, Trace
from winnow.trace.scenarios.shapes import name_in
from winnow.trace.words import describe_line

HIDDEN = "\N{MIDDLE DOT}"
LONGEST_TEXT = 2000

_VALUE = re.compile(r"(?<![\w.])(?:0x)?[0-9a-f.-]*\d[0-9a-f]*(?!\w)")
_RANDOM_WORD = re.compile(r"(?=.*[a-f])(0x)?[0-9a-f-]{16,}")
_ADDRESS = re.compile(r"\b(?:[0-9a-f]{2}(?::[0-9a-f]{2}){5}|\d+(?:\.\d+){3})(?![\w/])")
_PORT = re.compile(r"(?:output:|\bport |in_port=)(\d{1,10})\b")
_PRINTABLE = re.compile(rb"[ -~]+")
_WORD = re.compile(rb"[A-Za-z]{4}")
_BASE64 = re.compile(r'"([A-Za-z0-9+/]{10,}={0,2})"')
_ANY_BASE64 = re.compile(r'"([A-Za-z0-9+/]{2,}={0,2})"(?!:)')
_HTTP_HEAD = re.compile(rb"\A(?:[^\r]*HTTP/1\.[01](?s:.*?)\r\n\r\n)?(?:[0-9a-f]+\r\n)?")
_NAMED_ID = re.compile(r"(?<=[a-z_][iI]d:)\d{9,}")
# As in "2027-01-05 03:37:39,639", "[03:33:12.988]", "Jan 05 03:37:39" or "I0105 03:37:39.639".
_TIME_OF_DAY = re.compile(
    r"\[?(?:\d{4}[-/]\d\d[-/]\d\d[ T]|[A-Z][a-z]{2} +\d\d? |(?<=^[IWEF])\d{4} )?"
    r"\b\d\d:\d\d:\d\d(?![:\da-f])(?:[.,]\d+)?(?:Z|[+-]\d\d:?\d\d)?\]?"
)
_DAY_S = 86_400
_UNITS_IN_A_SECOND = (1, 1e3, 1e6, 1e9)
# In a message that is not periodic, a short number that always changes is a term or an index, and
# tells the order of things.
_SHORTEST_ID = 9
_SHOWN_BYTES = 40


class Wording:
    def __init__(self, trace: Trace, between_replicas: Iterable[tuple[Message, bool]]) -> None:
        """Learns which values are ids or counters from the messages between replicas.

        Each message comes with a flag that says whether it is a heartbeat.
        """
        topology = trace.header.topology
        self._began_unix_s = trace.header.started_unix_s
        self._hosts = {each: host.name for host in topology.hosts for each in (host.mac, host.ip)}
        self._neighbours = {(link.a, link.a_port): link.b for link in topology.links}
        self._neighbours |= {(link.b, link.b_port): link.a for link in topology.links}
        self._cookies = Cookies(trace)
        self._ticking = _ticking_fields(between_replicas)

    def of_message(self, message: Message) -> str:
        switch = max(message.source, message.dest)
        if switch >= 0:
            text = self._cookies.describe(message) or describe_message(message.data)
            return self.of_openflow(text, switch)
        text = whole_text_of(message)
        form, places = form_of(text), iter(range(len(text)))

        def shown(value: re.Match[str]) -> str:
            is_ticking = (form, next(places)) in self._ticking
            return HIDDEN if is_ticking or self._is_id_or_clock(value[0]) else value[0]

        return self._with_names(_NAMED_ID.sub(HIDDEN, _plainly(_VALUE.sub(shown, text))))

    def of_openflow(self, text: str, switch: int) -> str:
        def with_neighbour(port: re.Match[str]) -> str:
            neighbour = self._neighbours.get((switch, int(port[1])))
            return port[0] if neighbour is None else f"{port[0]} (link {switch}-{neighbour})"

        return self._with_names(_PORT.sub(with_neighbour, text))

    def of_log_line(self, line: str) -> str:
        """Gives a log line without its time of day and its ids. The page shows its time anyway."""
        text = _TIME_OF_DAY.sub("", line, count=1).strip()
        text = _VALUE.sub(lambda each: HIDDEN if self._is_id_or_clock(each[0]) else each[0], text)
        return self._with_names(text)

    def _with_names(self, text: str) -> str:
        def named(address: re.Match[str]) -> str:
            host = self._hosts.get(address[0])
            return f"{address[0]} ({host})" if host else address[0]

        return _ADDRESS.sub(named, text)

    def _is_id_or_clock(self, value: str) -> bool:
        if len(value) < _SHORTEST_ID:
            return False
        with suppress(ValueError):
            times_s = (float(value) / units for units in _UNITS_IN_A_SECOND)
            return any(abs(each - self._began_unix_s) < _DAY_S for each in times_s)
        return _RANDOM_WORD.fullmatch(value) is not None


def whole_text_of(message: Message) -> str:
    """Gives the text of a message between two processes.

    Of a binary message it gives the readable words, or else the bytes in hex if there are few.
    """
    if message.label != name_in(message.label):
        return message.label[:LONGEST_TEXT]  # which has its decoded fields
    data = message.data[: 2 * LONGEST_TEXT]
    if int.from_bytes(data[:4]) == len(message.data) - 4:
        data = data[4:]
    if message.label:  # which says all that matters of an HTTP message's head
        data = _HTTP_HEAD.sub(b"", data)
    text = data.decode(errors="replace").strip()
    # A short word may decode by chance, so it counts only beside a long one.
    if _BASE64.sub(_decoded, text) != text:
        text = _ANY_BASE64.sub(_decoded, text)
    if "\N{REPLACEMENT CHARACTER}" in text or not "".join(text.split()).isprintable():
        words = b" ".join(filter(_WORD.search, _PRINTABLE.findall(data))).decode()
        # A few bytes can be read with the protocol in hand. Nobody reads a page of them.
        text = words or (data.hex(" ") if len(data) <= _SHOWN_BYTES else "binary")
        text += f" ({len(message.data):,} bytes)"
    return " ".join(f"{message.label} {text}".split())[:LONGEST_TEXT]


def _decoded(quoted: re.Match[str]) -> str:
    """Decodes a quoted base64 value if it holds plain text.

    JSON gateways to gRPC, such as etcd's, send every key and value in that way.
    """
    with suppress(ValueError):
        text = base64.b64decode(quoted[1], validate=True).decode("ascii")
        if text.isprintable():
            return f'"{text}"'
    return quoted[0]


def describe_input(step: Input) -> str:
    """Describes an input in words, and leaves out how long it waited and what for."""
    line = replace(step.line, wait_s=0.0, after=None, alias=None)
    text = describe_line(line)
    if line.replica is not None and line.replica == step.master:
        name = f"replica {line.replica}"
        text = text.replace(name, f"the master ({name})", 1)
    return text


def form_of(text: str) -> str:
    """Replaces each number and id in a text by "#", so that texts which differ only in those are
    equal.
    """
    return _VALUE.sub("#", text).replace(HIDDEN, "#")


def _plainly(text: str) -> str:
    """Takes the quotes, commas and outer braces out of JSON, to make it easier to read."""
    if not text.endswith("}"):
        return text
    text = text.replace(', "', " ").replace(',"', " ").replace('"', "")
    return text[1:-1] if text.startswith("{") else text


def _ticking_fields(messages: Iterable[tuple[Message, bool]]) -> set[tuple[str, int]]:
    """Finds the fields that change in most repetitions of a message, such as sequence numbers.

    Each is given as the message's text with its values masked, and the index of the value.
    """
    latest: dict[object, list[str]] = {}
    repeats: Counter[str] = Counter()
    changes: Counter[tuple[str, int]] = Counter()
    for message, is_periodic in messages:
        text = whole_text_of(message)
        form, values = form_of(text), _VALUE.findall(text)
        before = latest.get((message.source, message.dest, form))
        latest[message.source, message.dest, form] = values
        if before is not None:
            repeats[form] += 1
            for place, (old, new) in enumerate(zip(before, values, strict=False)):
                changes[form, place] += old != new and (is_periodic or len(new) >= _SHORTEST_ID)
    # One change in a few messages may be just the value that matters.
    return {field for field, times in changes.items() if times > max(repeats[field[0]] / 2, 3)}
