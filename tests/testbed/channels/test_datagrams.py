"""Datagrams pass through Winnow, which records, holds and loses them like any other message."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.channels.test_plain_tcp import GO, seen, talking
from tests.testbed.toys import LINK_DOWN, SETTLE, all_of, run, toy
from winnow.replay.driver import Replayer
from winnow.testbed.options import Options
from winnow.trace.events import Fate, Message, StateChange, Trace
from winnow.trace.file import read_trace
from winnow.trace.targets.target import StatePattern, Target

PARTITION = {"do": "partition", "replica": 0}
HEAL = {"do": "heal", "replica": 0}
WAIT = {"do": "settle", "wait": 1}
# The toy's news goes over UDP, by the same addresses.
OVER_UDP = """
    class Listener(asyncio.DatagramProtocol):
        def datagram_received(self, data, _):
            print("heard", data.decode().strip())

    make = asyncio.get_running_loop().create_datagram_endpoint
    sender, _ = await make(Listener, ("127.0.0.1", peer_port))

    class Peer(str):
        def write(self, data):
            sender.sendto(data, ("127.0.0.1", int(self.split(":")[1])))

    peer_writers.extend(map(Peer, peers[1:]))
"""


def over_udp(keeps_tcp: bool = False, **env: str) -> Target:
    target = toy(3, 0.5, 30, **env)
    (file,) = target.files
    source = file.content.decode().replace("    tls = None\n", f"{OVER_UDP}    tls = None\n")
    if not keeps_tcp:
        source = source.replace("peers[1:] if replica == 0 else ()", "()")
    return replace(target, files=(replace(file, content=source.encode()),))


def why_unjudged(folder: Path, trace: Trace, build: Target) -> str:
    Replayer(trace, build).attempt(log=folder / "log")
    return read_trace(folder / "log").summary.unjudged


@pytest.fixture
def shared(monkeypatch: pytest.MonkeyPatch) -> None:
    """As on a system that denies namespaces."""
    monkeypatch.setenv("WINNOW_NETWORK", "shared")


def test_a_partition_stops_datagrams_too(tmp_path: Path) -> None:
    trace = run(tmp_path, over_udp(), PARTITION, LINK_DOWN, WAIT)
    assert "heard" not in {each.name for each in all_of(trace, StateChange)}
    assert not (trace.summary.warnings or trace.summary.failed_inputs)


# Each replica greets the others 20 times a second. A file names the phase of the test, and a
# greeting is logged if it was both sent and received in that phase.
GREETING = """
    import contextlib, socket

    def phase():
        return min([each.name for each in Path().glob("phase-*")], default="")

    def udp():
        return socket.socket(family, socket.SOCK_DGRAM)

    def listen():
        said = own.recv(99).decode()
        if said.startswith(phase() or "none"):
            print(said, "to", replica)

    async def greet():
        while True:
            for number, address in enumerate(addresses):
                if number != replica:
                    data = f"{phase()} from {replica}".encode()
                    with contextlib.suppress(ConnectionError), udp() as fresh:
                        SEND
            await asyncio.sleep(0.05)

    host = os.environ.get("HOST", "127.0.0.1")
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    addresses = [(host, int(each.split(":")[1])) for each in peers]
    own, other, lasting = udp(), udp(), [udp() for _ in peers]
    own.bind((host, peer_port))
    other.bind((host, 0))
    for each, address in zip(lasting, addresses):
        each.connect(address)
    asyncio.get_running_loop().add_reader(own, listen)
    greeter = asyncio.create_task(greet())
"""
ANY_PORT = "other.sendmsg([data], [], 0, address)"
EVERY_WAY = {"01", "02", "10", "12", "20", "21"}


def greeting(send: str, **env: str) -> Target:
    target = toy(3, 0.5, 30, **env)
    (file,) = target.files
    code = GREETING.replace("SEND", send)
    source = file.content.decode().replace("    tls = None\n", f"{code}    tls = None\n")
    source = source.replace("peers[1:] if replica == 0 else ()", "()")
    pattern = r"phase-(?P<phase>\w+) from (?P<sender>\d) to (?P<receiver>\d)"
    files = (replace(file, content=source.encode()),)
    return replace(target, files=files, states=(StatePattern("greeted", pattern),))


def phase(name: str, *lines: object) -> list[object]:
    """Lines that let the replicas greet each other for a while, under this name."""
    begin, end = (
        {"do": "run", "replica": 0, "command": [verb, f"phase-{name}"]} for verb in ("touch", "rm")
    )
    return [begin, *lines, WAIT, end]


def ways_in(trace: Trace, name: str) -> set[str]:
    greetings = (dict(each.groups) for each in all_of(trace, StateChange))
    return {each["sender"] + each["receiver"] for each in greetings if each["phase"] == name}


@pytest.mark.parametrize(
    ("send", "host"),
    [
        ("own.sendto(data, address)", "127.0.0.1"),
        (ANY_PORT, "127.0.0.1"),
        (ANY_PORT, "::ffff:127.0.0.1"),
        ("os.write(lasting[number].fileno(), data)", "127.0.0.1"),
        ("fresh.connect(address); fresh.send(data)", "127.0.0.1"),
        ("fresh.sendto(data, address)", "127.0.0.1"),
        ("fresh.sendmsg([data], [], 0, address)", "127.0.0.1"),
    ],
)
def test_a_partition_stops_datagrams_however_they_are_sent_and_only_until_it_heals(
    tmp_path: Path, send: str, host: str
) -> None:
    lines = [PARTITION, *phase("cut"), HEAL, *phase("healed")]
    trace = run(tmp_path, greeting(send, HOST=host), *lines)
    assert ways_in(trace, "cut") == {"12", "21"}
    assert ways_in(trace, "healed") == EVERY_WAY


@pytest.mark.parametrize(
    ("keys", "lost"),
    [
        ({"peer": 1}, {"01", "10"}),
        ({"way": "out"}, {"01", "02"}),
        ({"way": "in", "channel": "peer"}, {"10", "20"}),
    ],
)
def test_a_narrower_partition_stops_only_its_own(
    tmp_path: Path, keys: dict[str, object], lost: set[str]
) -> None:
    lines = [PARTITION | keys, *phase("cut")]
    trace = run(tmp_path, greeting(ANY_PORT), *lines, options=Options(real_time=True))
    assert ways_in(trace, "cut") == EVERY_WAY - lost


def test_no_signal_makes_a_sendto_fail(tmp_path: Path) -> None:
    """Python would try the call again, so it is made through the C library."""
    sends = """
    import ctypes, signal, socket
    signal.signal(signal.SIGALRM, lambda *_: None)
    libc, sender = ctypes.CDLL(None), socket.socket(type=socket.SOCK_DGRAM)
    address = struct.pack("=H", socket.AF_INET) + struct.pack("!H4B8x", peer_port, 127, 0, 0, 1)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    results = {libc.sendto(sender.fileno(), b".", 1, 0, address, 16) for _ in range(5000)}
    signal.setitimer(signal.ITIMER_REAL, 0)
    assert results == {1}
"""
    target = toy(2)
    (file,) = target.files
    source = file.content.decode().replace("    tls = None\n", f"{sends}    tls = None\n")
    target = replace(target, files=(replace(file, content=source.encode()),))
    assert run(tmp_path, target, options=Options(real_time=True)).summary.violation is None


def test_a_replica_that_restarts_during_a_partition_is_still_cut_off(tmp_path: Path) -> None:
    crash, start = ({"do": f"controller-{verb}", "replica": 2} for verb in ("crash", "start"))
    lines = [crash, PARTITION | {"replica": 2}, start, SETTLE, WAIT, *phase("cut")]
    trace = run(tmp_path, greeting("own.sendto(data, address)"), *lines)
    assert ways_in(trace, "cut") == {"01", "10"}


def test_a_partition_holds_even_in_the_first_moments_of_a_socket(tmp_path: Path) -> None:
    crash, start = ({"do": f"controller-{verb}", "replica": 2} for verb in ("crash", "start"))
    lines = [crash, PARTITION | {"replica": 2}, *phase("cut", start, SETTLE)]
    trace = run(tmp_path, greeting("own.sendto(data, address)"), *lines)
    assert ways_in(trace, "cut") == {"01", "10"}


# Replica 0 sends three numbers, each from a new socket, and replica 1 answers each.
ECHO = """
    def udp():
        return socket.socket(type=socket.SOCK_DGRAM)

    def answer():
        own = udp()
        own.bind(("127.0.0.1", port))
        while True:
            data, sender = own.recvfrom(99)
            own.sendto(data + b" from %d" % sender[1], sender)

    def call():
        import select
        askers = [udp() for _ in range(3)]
        for number, asker in enumerate(askers):
            asker.connect(("127.0.0.1", port))
            asker.send(b"number%d" % number)
            time.sleep(0.1)
        while True:
            for asker in select.select(askers, [], [])[0]:
                number, _, source = asker.recv(99).decode().split()
                saw(number if int(source) == asker.getsockname()[1] else "another port")
"""
FIRST = {"from": 0, "to": 1, "contains": "number0"}


def test_a_datagram_and_its_answer_are_recorded_as_messages_of_their_port(tmp_path: Path) -> None:
    trace = run(tmp_path, talking(ECHO), GO, WAIT, PARTITION)
    sent = [(it, it.route) for it in all_of(trace, Message) if it.route and b"number0" in it.data]
    ways = [(~it.source, ~it.dest, route.channel, route.is_reply, it.fate) for it, route in sent]
    assert ways == [(0, 1, "talk", False, Fate.DELIVERED), (1, 0, "talk", True, Fate.DELIVERED)]


@pytest.mark.parametrize(
    ("lines", "numbers"),
    [
        ([GO], "012"),
        ([{"do": "drop", **FIRST}, GO], "12"),
        ([{"do": "hold", **FIRST}, GO, {"do": "release", **FIRST, "wait": 0.5}], "120"),
    ],
    ids=["with its sender's port", "dropped", "held"],
)
def test_one_datagram_is_delivered_dropped_or_held_whatever_the_framing_of_its_port(
    tmp_path: Path, lines: list[object], numbers: str
) -> None:
    answered = seen(tmp_path, ECHO, *lines, WAIT, framing="opaque")
    assert answered == [f"number{each}" for each in numbers]


def test_a_crash_that_needs_two_datagrams_to_swap_is_replayed(tmp_path: Path) -> None:
    """Empty datagrams go along with them, which no stream has."""
    code = ECHO.replace(
        "time.sleep(0.1)", 'udp().sendto(b"", asker.getpeername()); time.sleep(0.1)'
    )
    checking = "assert not data or data > last; last = data or last; own.sendto("
    code = code.replace("own = udp()", 'own, last = udp(), b""').replace("own.sendto(", checking)
    swap = [{"do": "hold", **FIRST}, GO, {"do": "release", **FIRST, "wait": 0.5}]
    assert not run(tmp_path, talking(code), GO, WAIT).summary.violation
    trace = run(tmp_path, talking(code), *swap, WAIT)
    assert Replayer(trace).attempt().outcome == "reproduced"


@pytest.mark.usefixtures("shared")
@pytest.mark.parametrize("target", [toy(3, 0.5), over_udp(), over_udp(keeps_tcp=True)])
def test_in_a_shared_network_a_partition_that_cannot_stop_datagrams_costs_the_verdict(
    tmp_path: Path, target: Target
) -> None:
    summary = run(tmp_path, target, PARTITION, LINK_DOWN).summary
    assert not summary.violation
    if target == toy(3, 0.5):
        assert not (summary.unjudged or summary.warnings)
    else:
        assert "UDP" in summary.unjudged and "WINNOW_NETWORK=shared" in summary.unjudged


@pytest.mark.usefixtures("shared")
def test_in_a_shared_network_a_datagram_that_cannot_be_delivered_costs_the_verdict(
    tmp_path: Path,
) -> None:
    assert "could not be delivered" in run(tmp_path, over_udp(), LINK_DOWN).summary.unjudged


@pytest.mark.usefixtures("shared")
def test_a_build_is_not_cleared_because_it_has_moved_out_of_the_partitions_reach(
    tmp_path: Path,
) -> None:
    trace = run(tmp_path, toy(3, 0.5), LINK_DOWN, SETTLE, PARTITION)
    assert "UDP" in why_unjudged(tmp_path, trace, over_udp())
    assert "UDP" in why_unjudged(tmp_path, trace, over_udp(keeps_tcp=True))


def test_a_build_that_has_moved_to_udp_is_judged_where_datagrams_are_stopped(
    tmp_path: Path,
) -> None:
    trace = run(tmp_path, toy(3, 0.5), LINK_DOWN, SETTLE, PARTITION)
    assert "UDP" not in why_unjudged(tmp_path, trace, over_udp())
