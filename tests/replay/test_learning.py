import json
import random
import struct
from collections.abc import Callable

import pytest

from tests.replay.stage import TOPOLOGY
from winnow.replay.fingerprints import Printer, Sorter
from winnow.replay.learning import learn
from winnow.trace.events import NO_CAUSE, Fate, Header, Input, Message, Record, Summary, Trace
from winnow.trace.lines import Line
from winnow.trace.target import Fingerprints, Target

# From a sequence number, a nonce, and a switch (none in a heartbeat) to a message.
Dialect = Callable[[int, int, int | None], bytes]


def as_json(sequence: int, nonce: int, switch: int | None) -> bytes:
    entries = [] if switch is None else [{"op": "down", "switch": switch}]
    fields = {"type": "append", "index": sequence, "nonce": f"{nonce:x}0", "entries": entries}
    return json.dumps(fields).encode() + b"\n"


def as_words(sequence: int, nonce: int, switch: int | None) -> bytes:
    return (
        b"PING %d\n" % sequence if switch is None else b"SET %d %d %d\n" % (sequence, nonce, switch)
    )


def as_binary(sequence: int, nonce: int, switch: int | None) -> bytes:
    body = struct.pack("!HBIQH", 0xCAFE, 1 if switch is None else 2, sequence, nonce, switch or 0)
    return struct.pack("!I", len(body)) + body


def _trace(dialect: Dialect) -> Trace:
    rng = random.Random(1)
    records: list[Record] = []
    for beat in range(200):
        time_us = beat * 50_000
        data = dialect(beat, rng.getrandbits(60), None)
        records.append(Message(time_us, ~0, ~1, data, NO_CAUSE, Fate.DELIVERED))
        if rng.random() < 0.3:
            time_us += rng.randrange(40_000)
            records.append(Input(time_us, beat, Line("switch-down", switch=1), 0, True))
            data = dialect(beat, rng.getrandbits(60), rng.choice(TOPOLOGY.switches))
            records.append(Message(time_us + 5000, ~0, ~1, data, NO_CAUSE, Fate.DELIVERED))
    header = Header("run", "record", 0.0, Target("made-up", ("true",), replicas=3), TOPOLOGY)
    return Trace(header, records, Summary(0, 0, 10.0, 0.0, 0.02))


@pytest.mark.parametrize("dialect", [as_json, as_words, as_binary])
def test_heartbeats_are_chatter_and_news_is_not(dialect: Dialect) -> None:
    lore = learn(_trace(dialect), Fingerprints())
    sorter = Sorter(lore, Printer(lore), 0.02)
    assert sorter.of_message(~2, ~0, dialect(999, 5, None), 0.0).is_chatter
    assert not sorter.of_message(~2, ~0, dialect(999, 5, 4), 0.0).is_chatter


@pytest.mark.parametrize("dialect", [as_json, as_words, as_binary])
def test_counters_and_nonces_are_masked_and_the_subject_is_not(dialect: Dialect) -> None:
    printer = Printer(learn(_trace(dialect), Fingerprints()))
    one, alike, other = (
        printer.of_message(~0, ~1, dialect(*values))
        for values in ((7, 1 << 59, 4), (150, 12345 << 40, 4), (7, 1 << 59, 5))
    )
    assert one.masked == alike.masked != other.masked
    assert one.exact != alike.exact


def test_a_target_may_override_what_was_learned() -> None:
    overrides = Fingerprints(volatile=("switch",), stable=("index",), not_periodic=("*",))
    lore = learn(_trace(as_json), overrides)
    assert "index" in lore.stable
    assert "switch" in lore.volatile
    assert not lore.periodic


def _leaderless_trace(input_every_us: int) -> Trace:
    """Three replicas beat on timers of their own, and each input brings one piece of news."""
    rng = random.Random(1)
    records: list[Record] = []
    for sender, phase_us in enumerate((0, 9_000, 61_000)):
        for beat in range(100):
            time_us = phase_us + beat * 150_000 + rng.randrange(5000)
            data = as_words(beat, 0, None)
            records.append(Message(time_us, ~sender, ~((sender + 1) % 3), data, 0, Fate.DELIVERED))
    for number in range(15_000_000 // input_every_us):
        time_us = number * input_every_us + rng.randrange(input_every_us // 10)
        records.append(Input(time_us, number, Line("switch-down", switch=1), 0, True))
        news_us = time_us + rng.randrange(1000, 2000)
        records.append(Message(news_us, ~0, ~1, as_words(number, 7, 1), 0, Fate.DELIVERED))
    records.sort(key=lambda record: record.time_us)
    header = Header("run", "record", 0.0, Target("made-up", ("true",), replicas=3), TOPOLOGY)
    return Trace(header, records, Summary(0, 0, 15.0, 0.0, 0.02))


@pytest.mark.parametrize("input_every_us", [11_000, 70_000, 170_000, 410_000])
def test_heartbeats_on_several_timers_are_chatter_and_regular_news_is_not(
    input_every_us: int,
) -> None:
    lore = learn(_leaderless_trace(input_every_us), Fingerprints())
    sorter = Sorter(lore, Printer(lore), 0.02)
    assert sorter.of_message(~2, ~0, as_words(999, 0, None), 0.0).is_chatter
    assert not sorter.of_message(~2, ~0, as_words(999, 7, 1), 0.0).is_chatter
