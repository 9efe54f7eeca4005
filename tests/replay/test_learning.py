import json
import random
import struct
from collections.abc import Callable

import pytest
from msgspec.structs import replace

from tests.replay.stage import (
    ACK,
    BACKUP,
    MASTER,
    TOPOLOGY,
    UPDATE,
    Send,
    link_down,
    openflow,
    recording,
)
from winnow.replay.learn.fingerprints import ChatterFilter, ControllerProfile, Fingerprinter
from winnow.replay.learn.profile import learn_profile
from winnow.trace.events import (
    NO_CAUSE,
    Fate,
    Header,
    Input,
    Message,
    MessageRoute,
    Record,
    Summary,
    Trace,
)
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.scenarios.selecting import selects
from winnow.trace.targets.target import Fingerprints, Target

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


def _message(data: bytes) -> Message:
    return Message(0, ~2, ~0, data, NO_CAUSE, Fate.DELIVERED)


def _is_periodic(data: bytes, trace: Trace, overrides: Fingerprints = Fingerprints()) -> bool:  # noqa: B008
    profile = learn_profile(trace, overrides)
    return Fingerprinter(profile).form_of(_message(data)).name in profile.periodic


@pytest.mark.parametrize("dialect", [as_json, as_words, as_binary])
def test_heartbeats_are_chatter_and_news_is_not(dialect: Dialect) -> None:
    assert _is_periodic(dialect(999, 5, None), _trace(dialect))
    assert not _is_periodic(dialect(999, 5, 4), _trace(dialect))


@pytest.mark.parametrize("dialect", [as_json, as_words, as_binary])
def test_a_fingerprint_fits_the_same_news_with_other_counters_and_no_heartbeat(
    dialect: Dialect,
) -> None:
    fingerprinter = Fingerprinter(learn_profile(_trace(dialect), Fingerprints()))
    fingerprint = fingerprinter.fingerprint_of(_message(dialect(7, 1 << 59, 4)))
    assert selects(fingerprint, _message(dialect(150, 12345 << 40, 4)))
    assert not selects(fingerprint, _message(dialect(7, 1 << 59, None)))


def test_a_target_may_override_what_was_learned() -> None:
    assert not _is_periodic(
        as_words(9, 5, None), _trace(as_words), Fingerprints(not_periodic=("*",))
    )
    assert _is_periodic(as_words(9, 5, 4), _trace(as_words), Fingerprints(periodic=("SET",)))


def test_the_ack_of_an_update_is_work_though_that_of_a_heartbeat_is_not() -> None:
    ack = Send(0.002, BACKUP, MASTER, ACK)
    sends = [Send(0.002, MASTER, BACKUP, UPDATE, (ack,)), Send(0.02, BACKUP, MASTER, ACK)]
    sends.append(Send(0.01, MASTER, 1, openflow("PACKET_OUT")))
    trace = recording([link_down(1), SETTLE, link_down(2)], lambda line, rng: sends)
    profile = learn_profile(trace, Fingerprints(periodic=("ack",)))
    chatter, fingerprinter = ChatterFilter(trace.records, profile, 0.03), Fingerprinter(profile)
    messages = {at: each for at, each in enumerate(trace.records) if isinstance(each, Message)}
    work = [
        each.data
        for at, each in messages.items()
        if not chatter.is_chatter(at, fingerprinter.form_of(each))
    ]
    assert work == [UPDATE, ACK] * 2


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
    trace = _leaderless_trace(input_every_us)
    assert _is_periodic(as_words(999, 0, None), trace)
    assert not _is_periodic(as_words(999, 7, 1), trace)


def test_two_restarts_do_not_make_the_handshakes_of_many_switches_periodic() -> None:
    records: list[Record] = []
    for number in range(100):
        records.append(Input(100_000 * number, number, Line("switch-down", switch=1), 0, True))
        for switch in TOPOLOGY.switches if number in (20, 80) else ():
            hello = openflow("HELLO")
            records.append(Message(100_000 * number + 9, ~0, switch, hello, 0, Fate.DELIVERED))
    header = Header("run", "fuzz", 0.0, Target("made-up", ("true",), replicas=3), TOPOLOGY)
    trace = Trace(header, records, Summary(0, 0, 10.0, 0.0, 0.02))
    assert not learn_profile(trace, Fingerprints()).periodic


def test_a_stream_that_cannot_be_read_is_all_chatter() -> None:
    """Its reads begin anywhere, so a word that happens to be in one is no kind."""
    trace, rng = _trace(as_binary), random.Random(1)
    route = MessageRoute("peer", "controller", "controller", 0, is_reply=False)
    records = [
        replace(each, data=rng.randbytes(40) + b"lease", route=route)
        if isinstance(each, Message)
        else each
        for each in trace.records
    ]
    profile = learn_profile(replace(trace, records=records), Fingerprints())
    forms = {
        Fingerprinter(profile).form_of(each).name for each in records if isinstance(each, Message)
    }
    assert forms == profile.periodic == {"message/unreadable"}


def test_a_read_that_follows_at_once_on_an_answer_to_work_is_work() -> None:
    def sent(at_us: int, source: int, dest: int, name: str, cause: int = NO_CAUSE) -> Message:
        return Message(at_us, source, dest, openflow(name), cause, Fate.DELIVERED)

    records = [
        sent(0, ~0, 1, "BARRIER_REQUEST"),
        sent(0, 1, ~0, "BARRIER_REPLY", cause=0),
        sent(1000, ~0, 1, "MULTIPART_REQUEST"),
        sent(1000, ~0, 2, "MULTIPART_REQUEST"),
        sent(90_000, ~0, 1, "MULTIPART_REQUEST"),
    ]
    profile = ControllerProfile(probes=frozenset({"MULTIPART_REQUEST desc"}))
    chatter, fingerprinter = ChatterFilter(records, profile, 0.1), Fingerprinter(profile)
    verdicts = [
        chatter.is_chatter(at, fingerprinter.form_of(each)) for at, each in enumerate(records)
    ]
    assert verdicts == [False, False, False, True, True]
