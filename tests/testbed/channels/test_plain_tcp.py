"""With no fault in force, a process sees through Winnow what plain TCP would show it."""

import socket
import sys
import textwrap
from datetime import UTC, datetime
from functools import partialmethod
from pathlib import Path
from subprocess import TimeoutExpired

import pytest
import trustme
from cryptography.x509.oid import ExtendedKeyUsageOID
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, SETTLE, all_of, run, toy
from winnow.testbed.channels.proxy import Proxy
from winnow.testbed.errors import ControllerError
from winnow.testbed.options import Options
from winnow.testbed.system.namespaces import ForkedReaper
from winnow.testbed.system.poller import Poller, Wire
from winnow.trace.events import StateChange
from winnow.trace.file import read_trace
from winnow.trace.targets.declarations import DeclaredInvariant
from winnow.trace.targets.processes import ChannelSpec, Framing, ProcessSpec, Readiness
from winnow.trace.targets.target import StatePattern, Target, TargetFile

# Replica 0 runs `call`, and replica 1 `answer`. They begin once the file `go` exists.
PROGRAM = """
import os, socket, struct, sys, time

def saw(what):
    print("saw", what, flush=True)

def dial():
    return socket.create_connection(("127.0.0.1", port))

def listen():
    return socket.create_server(("127.0.0.1", port))

def wait_for(name):
    while not os.path.exists(name):
        time.sleep(0.01)

%s

port = int(sys.argv[2].split(",")[1].split(":")[1])
print("up", flush=True)
try:
    if sys.argv[1] == "0":
        wait_for("go")
        call()
    else:
        answer()
except OSError as error:
    saw(type(error).__name__)
time.sleep(1e6)
"""
GO = {"do": "run", "replica": 0, "command": ["touch", "go"]}
WAIT = SETTLE | {"wait": 5}


def talking(code: str, framing: Framing = "lines", **env: str) -> Target:
    command = ("{python}", "-S", "{here}/talk.py", "{replica}", "{talk_addresses}")
    ports = {"talk": ChannelSpec(framing)}
    target = toy(2, 2.0, 30.0, **env)
    return replace(
        target,
        processes=(ProcessSpec("talk", command, ports=ports, ready=Readiness(log="up")),),
        states=(StatePattern("saw", "saw (?P<what>.*)"),),
        files=(*target.files, TargetFile("talk.py", (PROGRAM % textwrap.dedent(code)).encode())),
    )


def seen(folder: Path, code: str, *lines: object, framing: Framing = "lines") -> list[str]:
    """What the two processes say that they saw."""
    trace = run(folder, talking(code, framing), *(lines or (GO, WAIT)))
    assert not (trace.summary.violation or trace.summary.warnings)
    return [each.groups[0][1] for each in all_of(trace, StateChange)]


def test_a_write_to_a_peer_that_has_hung_up_fails(tmp_path: Path) -> None:
    code = """
        def answer():
            listen().accept()[0].close()

        def call():
            connection = dial()
            while True:
                connection.sendall(b"news\\n")
                time.sleep(0.1)
    """
    assert seen(tmp_path, code) in (["BrokenPipeError"], ["ConnectionResetError"])


def test_a_reset_comes_as_a_reset_after_what_was_sent_before_it(tmp_path: Path) -> None:
    code = """
        def answer():
            with listen().accept()[0] as connection:
                connection.recv(9)
                connection.sendall(b"half\\n")
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

        def call():
            connection = dial()
            connection.sendall(b"all?\\n")
            time.sleep(0.5)
            saw(connection.recv(9))
            saw(connection.recv(9))
    """
    assert seen(tmp_path, code) == ["b'half\\n'", "ConnectionResetError"]


@pytest.mark.parametrize(
    ("is_killed", "aborts", "end"),
    [(False, 1, "ConnectionResetError"), (True, 1, "ConnectionResetError"), (True, 0, "b''")],
    ids=["to a reader that has stopped writing", "from a killed sender", "but no close does"],
)
def test_a_peer_sees_a_connection_end_as_plain_tcp_would_end_it(
    tmp_path: Path, is_killed: bool, aborts: int, end: str
) -> None:
    code = f"""
        def answer():
            with listen().accept()[0] as connection:
                connection.recv(9)
                linger = struct.pack("ii", {aborts}, 0)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
                connection.sendall(b"half\\n")
                time.sleep(1e6) if {is_killed} else connection.recv(9)

        def call():
            connection = dial()
            connection.sendall(b"all?\\n")
            {is_killed} or connection.shutdown(socket.SHUT_WR)
            saw(connection.recv(9))
            saw(connection.recv(9))
    """
    restart = [{"do": f"controller-{verb}", "replica": 1} for verb in ("crash", "start")]
    assert seen(tmp_path, code, GO, WAIT, *restart * is_killed, WAIT) == ["b'half\\n'", end]


KILL = {"do": "controller-crash", "replica": 1, "process": "talk"}
# The toy controller exits at this, so the run ends in a violation.
CRASH = {"do": "run", "replica": 0, "command": ["sh", "-c", "kill {pid}"]}


def seen_before_a_violation(folder: Path, code: str, *lines: object) -> tuple[list[str], str]:
    """What the two processes say that they saw, and why a violation then has no verdict."""
    with pytest.raises(ControllerError, match="That may be only because") as doubt:
        run(folder, talking(code, "opaque"), *lines, CRASH)
    trace = read_trace(folder / "run.trace")
    assert trace.summary.violation and trace.summary.outcome.ending == "unknown"
    return [it.groups[0][1] for it in all_of(trace, StateChange)], str(doubt.value)


@pytest.mark.parametrize(
    ("reads", "aborts", "ticks", "end"),
    [
        (1, 0, 0, "ConnectionResetError"),
        (9, 1, 3, "ConnectionResetError"),
        (9, 0, 3, "b''"),
        (9, 1, 0, "unknown"),
        (9, 0, 0, "unknown"),
    ],
    ids=[
        "with unread input",
        "with SO_LINGER",
        "but no close does",
        "too slow with SO_LINGER",
        "too slow without it",
    ],
)
def test_the_peer_of_a_process_that_is_slow_to_die_sees_the_true_end_or_the_run_says_so(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, reads: int, aborts: int, ticks: int, end: str
) -> None:
    """Its socket outlasts the kill, as while gigabytes are freed, since the test holds a copy. That
    is let go once Winnow's loop, which carries all heartbeats, has gone on for so many `ticks`.
    """
    holder, tend = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM), Proxy.tend
    looks: list[object] = []

    def let_go_later(proxy: Proxy) -> None:
        looks.extend(each for each in proxy.machines[1].named("talk") if not each.is_wanted)
        if ticks and len(looks) == ticks:
            holder.close()
        tend(proxy)

    monkeypatch.setattr(Proxy, "tend", let_go_later)
    with holder:
        holder.bind(str(tmp_path / "holder"))
        code = f"""
            def answer():
                connection = listen().accept()[0]
                connection.recv({reads})
                linger = struct.pack("ii", {aborts}, 0)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
                courier = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
                courier.connect({holder.getsockname()!r})
                socket.send_fds(courier, [b"."], [connection.fileno()])
                time.sleep(1e6)

            def call():
                connection = dial()
                connection.sendall(b"all?\\n")
                saw(connection.recv(9))
        """
        restart = KILL | {"do": "controller-start"}
        if end == "unknown":
            got, warnings = seen_before_a_violation(tmp_path, code, GO, WAIT, KILL, WAIT)
            assert got == ["b''"] and "a close in place of any reset" in warnings
        else:
            assert seen(tmp_path, code, GO, WAIT, KILL, WAIT, restart) == [end]


@pytest.mark.parametrize(
    ("then", "what"),
    [
        ("saw(len(connection.makefile('rb').read(1 << 20))); connection.recv(1)", ["1048576"]),
        ("while True: connection.sendall(b'+'); time.sleep(0.1)", []),
    ],
    ids=["a slow reader gets it all", "one that only writes learns of the end"],
)
def test_the_reset_of_a_killed_sender_waits_for_what_it_had_sent(
    tmp_path: Path, then: str, what: list[str]
) -> None:
    code = f"""
        def answer():
            connection = listen().accept()[0]
            connection.sendall(bytes(1 << 20))
            time.sleep(1e6)

        def call():
            connection = dial()
            connection.sendall(b"unread")
            wait_for("read")
            {then}
    """
    lines = [GO, WAIT, KILL, WAIT, GO | {"command": ["touch", "read"]}, WAIT]
    *got, end = seen(tmp_path, code, *lines, KILL | {"do": "controller-start"}, framing="opaque")
    assert got == what and end in ("ConnectionResetError", "BrokenPipeError")


@pytest.mark.parametrize("has_waited", [False, True])
def test_a_violation_says_so_if_a_slow_reader_has_lost_a_killed_peers_data_by_writing(
    tmp_path: Path, has_waited: bool
) -> None:
    """Plain TCP loses it only if the sender has not waited, which cannot be seen from outside."""
    code = f"""
        import fcntl, termios

        def answer():
            connection = listen().accept()[0]
            connection.sendall(bytes(1 << 20))
            while {has_waited} and any(fcntl.ioctl(connection, termios.TIOCOUTQ, b"1234")):
                time.sleep(0.01)
            time.sleep(1e6)

        def call():
            connection = dial()
            connection.sendall(b"unread")
            wait_for("read")
            connection.sendall(b"+")
            time.sleep(1)
            saw(len(connection.makefile("rb").read(1 << 20)))
    """
    lines = [GO, WAIT, KILL, WAIT, GO | {"command": ["touch", "read"]}, WAIT]
    got, warnings = seen_before_a_violation(tmp_path, code, *lines)
    assert got == ["ConnectionResetError"] and "lost some of what it had yet to read" in warnings


def test_the_next_input_and_a_restart_wait_for_a_death_while_the_heartbeats_pass(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The killed socket and its process each seem to end only once heartbeats have been served."""
    served: dict[str, bool] = {}
    keep_up, await_end, wait = Poller.keep_up, Wire.await_end, ForkedReaper.wait

    def keeping_up(poller: Poller) -> None:
        if (caller := sys._getframe(1).f_code.co_name) != "serve":
            served[caller] = True
        keep_up(poller)

    def waiting(process: ForkedReaper, timeout: float) -> None:
        if timeout and timeout < 1 and "wait_keeping_up" not in served:
            raise TimeoutExpired("it", timeout)
        wait(process, timeout)

    monkeypatch.setattr(Poller, "keep_up", keeping_up)
    monkeypatch.setattr(ForkedReaper, "wait", waiting)
    monkeypatch.setattr(
        Wire, "await_end", lambda wire, wait_s: bool(wait_s) and await_end(wire, wait_s)
    )
    monkeypatch.setattr("winnow.testbed.channels.proxy._SLOW_DEATH_S", 30)
    code = """
        def answer():
            connection = listen().accept()[0]
            time.sleep(1e6)

        def call():
            saw(dial().recv(9))
    """
    assert seen(tmp_path, code, GO, WAIT, KILL, KILL | {"do": "controller-start"}, WAIT) == ["b''"]
    assert {"process_ended", "wait_keeping_up"} <= served.keys()


def seen_over_tls(folder: Path, code: str, may_warn: bool = False) -> list[str]:
    wrapping = """
        import ssl

        def over_tls(connection, is_server):
            side = ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT
            context = ssl.SSLContext(side)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            context.load_cert_chain(os.environ["CERT"], os.environ["KEY"])
            if is_server:
                context.num_tickets = 0
            return context.wrap_socket(connection, is_server, suppress_ragged_eofs=False)
    """
    target = talking(wrapping + code, CERT="{tls_cert}", KEY="{tls_key}")
    process = replace(target.processes[0], ports={"talk": ChannelSpec("lines", tls=True)})
    trace = run(folder, replace(target, processes=(process,)), GO, WAIT)
    assert may_warn or not trace.summary.warnings
    return [each.groups[0][1] for each in all_of(trace, StateChange)]


@pytest.mark.parametrize(("ending", "end"), [("close", "SSLEOFError"), ("unwrap", "b''")])
def test_a_stream_over_tls_ends_with_close_notify_only_if_its_sender_sent_that(
    tmp_path: Path, ending: str, end: str
) -> None:
    code = f"""
        def answer():
            connection = over_tls(listen().accept()[0], True)
            connection.sendall(b"half\\n")
            connection.{ending}()

        def call():
            connection = over_tls(dial(), False)
            saw(connection.recv(9))
            saw(connection.recv(9))
            time.sleep(1e6)
    """
    assert seen_over_tls(tmp_path, code) == ["b'half\\n'", end]


def test_a_caller_that_never_reads_over_tls_still_closes_with_no_reset(tmp_path: Path) -> None:
    code = """
        def answer():
            connection = over_tls(listen().accept()[0], True)
            connection.recv(9)
            saw(os.read(connection.fileno(), 9))

        def call():
            with over_tls(dial(), False) as connection:
                connection.sendall(b"note\\n")
                time.sleep(1)
    """
    assert seen_over_tls(tmp_path, code) == ["b''"]


def test_a_reset_loses_nothing_that_the_sender_was_told_had_arrived(tmp_path: Path) -> None:
    code = """
        import contextlib, fcntl, termios

        def answer():
            with listen().accept()[0] as connection:
                connection.sendall(bytes(1 << 20))
                connection.shutdown(socket.SHUT_WR)
                while any(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4))):
                    time.sleep(0.01)

        def call():
            connection, size = dial(), 0
            while size < 1 << 20:
                size += len(connection.recv(1 << 16))
                time.sleep(0.05)
                with contextlib.suppress(OSError):
                    connection.send(b"+")
            saw("it all")
    """
    assert seen(tmp_path, code, framing="opaque") == ["it all"]


@pytest.mark.parametrize("is_by_a_command", [False, True])
def test_a_writer_that_was_not_told_of_a_hang_up_is_not_blamed(
    tmp_path: Path, is_by_a_command: bool
) -> None:
    """It looks like the slow reader above, whom a reset would rob."""
    code = """
        def answer():
            with listen().accept()[0] as connection:
                connection.sendall(bytes(1 << 20))

        def call():
            connection = dial()
            for _ in range(4):
                time.sleep(0.5)
                connection.sendall(b"news")
            open("untold", "w")
            time.sleep(1e6)
    """
    target = talking(code, "opaque")
    if is_by_a_command:
        told = DeclaredInvariant("told", command=("test", "!", "-e", "untold"))
        target = replace(target, check=replace(target.check, declared=(told,)))
    with pytest.raises(ControllerError, match="has not been told that its peer") as raised:
        run(tmp_path, target, GO, WAIT, CRASH)
    assert raised.value.outcome.ending == "unknown"
    assert ('"told"' in str(raised.value)) == is_by_a_command


def test_a_peer_that_has_only_stopped_writing_still_reads(tmp_path: Path) -> None:
    code = """
        def answer():
            connection = listen().accept()[0]
            connection.shutdown(socket.SHUT_WR)
            saw(len(connection.makefile().readlines()))

        def call():
            with dial() as connection:
                for _ in range(5):
                    connection.sendall(b"news\\n")
                    time.sleep(0.1)
    """
    assert seen(tmp_path, code) == ["5"]


def test_a_port_that_a_started_process_keeps_closed_refuses_calls_until_it_opens(
    tmp_path: Path,
) -> None:
    code = """
        def answer():
            wait_for("refused")
            listener = listen()
            open("open", "w")
            listener.accept()[0].sendall(b"hello\\n")

        def call():
            try:
                dial().recv(9)
            except ConnectionError:
                pass
            try:
                dial()
            except ConnectionRefusedError:
                saw("a refusal")
            open("refused", "w")
            wait_for("open")
            saw(dial().recv(9))
    """
    assert seen(tmp_path, code) == ["a refusal", "b'hello\\n'"]


AT_ONCE = """
    if sys.argv[1] == "0":
        open("go", "w")
"""


def test_a_call_that_waits_for_a_slow_listener_is_put_through(tmp_path: Path) -> None:
    code = """
    def answer():
        wait_for("called")
        time.sleep(1.5)
        listen().accept()[0].sendall(b"hello\\n")

    def call():
        connection = dial()
        open("called", "w")
        saw(connection.recv(9))
    """
    assert seen(tmp_path, AT_ONCE + code) == ["b'hello\\n'"]


def test_after_the_start_a_call_to_a_closed_port_is_refused_and_never_reset(tmp_path: Path) -> None:
    code = """
    def answer():
        pass

    def call():
        dial().recv(9)
    """
    restart = [{"do": f"controller-{verb}", "replica": 1} for verb in ("crash", "start")]
    assert seen(tmp_path, code, *restart, SETTLE, GO, WAIT) == ["ConnectionRefusedError"]


# With this, no port of that name is closed when the start-up ends.
BOTH_LISTEN = """
    if sys.argv[1] == "0":
        own = socket.create_server(("127.0.0.1", int(sys.argv[2].split(",")[0].split(":")[1])))
"""


def test_a_call_to_a_port_that_has_closed_since_the_start_is_refused(tmp_path: Path) -> None:
    code = """
    def answer():
        with listen():
            wait_for("go")
        open("closed", "w")

    def call():
        wait_for("closed")
        dial().recv(9)
    """
    assert seen(tmp_path, BOTH_LISTEN + code) == ["ConnectionRefusedError"]


def test_a_call_in_the_very_moment_after_its_port_has_closed_is_refused(tmp_path: Path) -> None:
    """Neither end ever sleeps, so nothing but the call itself can make Winnow look at the port."""
    code = """
    def spin_until(name):
        while not os.path.exists(name):
            os.sched_yield()

    def answer():
        for turn in range(5):
            with listen() as listener:
                open(f"open{turn}", "w")
                connection = listener.accept()[0]
                connection.recv(9)
            open(f"closed{turn}", "w")
            spin_until(f"called{turn}")

    def call():
        for turn in range(5):
            spin_until(f"open{turn}")
            dial().close()
            spin_until(f"closed{turn}")
            try:
                dial().recv(9)
            except ConnectionError as error:
                saw(type(error).__name__)
            open(f"called{turn}", "w")
    """
    assert seen(tmp_path, BOTH_LISTEN + code) == ["ConnectionRefusedError"] * 5


# Replica 0 calls while replica 1 is starting again, and that is ready once it has been called.
RESTARTING = f"""{BOTH_LISTEN}
    if sys.argv[1] == "1" and os.path.exists("started"):
        open("go", "w")
        wait_for("called")

    def answer():
        if os.path.exists("started"):
            time.sleep(%s)
        open("started", "w")
        listen().accept()[0].sendall(b"hello\\n")

    def call():
        connection = dial()
        open("called", "w")
        saw(connection.recv(9))
"""
RESTART = [
    {"do": f"controller-{verb}", "replica": 1, "process": "talk"} for verb in ("crash", "start")
]


def test_a_call_waits_for_a_restarted_process_for_as_long_as_that_may_take_to_start(
    tmp_path: Path,
) -> None:
    assert seen(tmp_path, RESTARTING % 8, *RESTART, WAIT, WAIT) == ["b'hello\\n'"]


@pytest.mark.parametrize("is_by_a_command", [False, True])
def test_no_violation_is_blamed_on_a_controller_whose_call_is_kept_waiting(
    tmp_path: Path, is_by_a_command: bool
) -> None:
    """The process may have come back as a standby, and plain TCP would have refused that call."""
    target = talking(RESTARTING % 1e6, MODE="" if is_by_a_command else "resign")
    if is_by_a_command:
        unanswered = DeclaredInvariant("answered", command=("test", "!", "-e", "called"))
        target = replace(target, check=replace(target.check, declared=(unanswered,)))
    summary = run(tmp_path, target, *RESTART, SETTLE, LINK_DOWN).summary
    assert not summary.violation and "a port that is closed" in summary.unjudged


def test_one_that_was_taken_during_the_start_is_ended_before_the_first_input(
    tmp_path: Path,
) -> None:
    code = """
    def answer():
        pass

    def call():
        try:
            dial().recv(9)
        except ConnectionError:
            saw(f"an end, after the input: {os.path.exists('input')}")
    """
    first_input = GO | {"command": ["touch", "input"]}
    assert seen(tmp_path, AT_ONCE + code, first_input, WAIT) == ["an end, after the input: False"]


def test_a_sender_that_is_far_ahead_of_its_reader_only_has_to_wait(tmp_path: Path) -> None:
    code = """
        def answer():
            connection = listen().accept()[0]
            time.sleep(1)
            saw("the reader begin")
            connection.sendall(b"%d" % len(connection.makefile("rb").read(40 << 20)))

        def call():
            connection = dial()
            connection.sendall(bytes(40 << 20))
            saw("the last write")
            saw(int(connection.recv(9) or 0) >> 20)
    """
    expected = ["the reader begin", "the last write", "40"]
    assert seen(tmp_path, code, framing="opaque") == expected


LATE_NEWLINES = """
    def answer():
        for line in listen().accept()[0].makefile("rb"):
            saw(line)

    def call():
        global connection
        connection = dial()
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for piece in (b"[1]", b"\\n", b"[2]", b"\\r", b"\\n", b"\\n"):
            connection.sendall(piece)
            time.sleep(0.1)
"""
FIRST_MESSAGE = {"from": 0, "to": 1, "contains": "[1]"}


@pytest.mark.parametrize(
    ("faults", "lost"),
    [
        ([], 0),
        ([{"do": "channel-slow", "replica": 0, "delay": 0.3}], 0),
        ([{"do": "drop", **FIRST_MESSAGE}], 1),
    ],
    ids=["delivered", "delayed", "dropped"],
)
def test_a_newline_that_follows_its_json_message_shares_its_fate(
    tmp_path: Path, faults: list[object], lost: int
) -> None:
    restore = {"do": "channel-restore", "replica": 0, "wait": 3}
    lines = seen(tmp_path, LATE_NEWLINES, *faults, GO, restore, LINK_DOWN, framing="json")
    assert lines == ["b'[1]\\n'", "b'[2]\\r\\n'", "b'\\n'"][lost:]


def test_no_signal_makes_a_connect_fail_that_does_not_block(tmp_path: Path) -> None:
    code = """
        import errno, signal

        def answer():
            pass

        def call():
            signal.signal(signal.SIGALRM, lambda *_: None)
            signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
            for _ in range(2000):
                with socket.socket() as connection:
                    connection.setblocking(False)
                    if connection.connect_ex(("127.0.0.1", port)) == errno.EINTR:
                        saw("EINTR")
                        break
            signal.setitimer(signal.ITIMER_REAL, 0)
    """
    trace = run(tmp_path, talking(code), GO, SETTLE, options=Options(real_time=True))
    assert not all_of(trace, StateChange)


@pytest.mark.parametrize("shows_certificate", [False, True])
def test_a_callee_over_tls_sees_the_callers_name_protocol_and_certificate(
    tmp_path: Path, shows_certificate: bool
) -> None:
    code = f"""
        def context_for(side):
            context = ssl.SSLContext(side)
            context.load_verify_locations(os.environ["CERT"])
            context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
            context.set_alpn_protocols(["gossip"])
            if side == ssl.PROTOCOL_TLS_SERVER or {shows_certificate}:
                context.load_cert_chain(os.environ["CERT"], os.environ["KEY"])
            return context

        def answer():
            context = context_for(ssl.PROTOCOL_TLS_SERVER)
            context.verify_mode = ssl.CERT_OPTIONAL
            context.sni_callback = lambda _call, name, _context: saw(name)
            connection = context.wrap_socket(listen().accept()[0], True)
            saw(connection.selected_alpn_protocol())
            saw(bool(connection.getpeercert()))
            time.sleep(1e6)

        def call():
            context = context_for(ssl.PROTOCOL_TLS_CLIENT)
            with context.wrap_socket(dial(), server_hostname="localhost"):
                time.sleep(1e6)
    """
    assert seen_over_tls(tmp_path, code) == ["localhost", "gossip", str(shows_certificate)]


@pytest.mark.parametrize("shows_certificate", [True, False])
def test_a_callee_over_tls_can_ask_for_the_callers_certificate_after_the_handshake(
    tmp_path: Path, shows_certificate: bool
) -> None:
    code = f"""
        def context_for(side):
            context = ssl.SSLContext(side)
            context.check_hostname, context.post_handshake_auth = False, True
            context.load_verify_locations(os.environ["CERT"].replace("tls_cert", "tls_ca"))
            if side == ssl.PROTOCOL_TLS_SERVER or {shows_certificate}:
                context.load_cert_chain(os.environ["CERT"], os.environ["KEY"])
            context.verify_mode = ssl.CERT_OPTIONAL
            return context

        def answer():
            context = context_for(ssl.PROTOCOL_TLS_SERVER)
            connection = context.wrap_socket(listen().accept()[0], True)
            connection.verify_client_post_handshake()
            connection.sendall(b"who?\\n")
            connection.recv(9)
            saw(bool(connection.getpeercert()))

        def call():
            connection = context_for(ssl.PROTOCOL_TLS_CLIENT).wrap_socket(dial())
            connection.sendall(connection.recv(9))
            time.sleep(1e6)
    """
    assert seen_over_tls(tmp_path, code) == [str(shows_certificate)]


_AT_MOST_1_2 = "context.maximum_version = ssl.TLSVersion.TLSv1_2"


def _speaks(*protocols: str) -> str:
    return f"context.set_alpn_protocols({protocols})"


def _on_curve(name: str) -> str:
    return f"context.set_ecdh_curve('{name}')"


def _uses(cipher: str) -> str:
    return f"{_AT_MOST_1_2}; context.set_ciphers('{cipher}')"


def _signs_with(*algorithms: str, whose: str = "") -> str:
    """By OpenSSL's own settings, which a context reads as it is made."""
    settings = "openssl_conf=a\n[a]\nssl_conf=b\n[b]\nsystem_default=c\n[c]\n"
    settings += f"{whose}SignatureAlgorithms="
    return (
        f"open(name := f'{{os.getpid()}}.cnf', 'w').write({settings + ':'.join(algorithms)!r}); "
        "__import__('ctypes').CDLL(ssl._ssl.__file__).CONF_modules_load_file(name.encode(), 0, 0); "
        "context = ssl.SSLContext(context.protocol); context.check_hostname = False; "
        "context.verify_mode = ssl.CERT_NONE; "
        "context.load_cert_chain(os.environ['CERT'], os.environ['KEY'])"
    )


_BY_SHA256, _BY_SHA384 = (f"{_signs_with(f'ECDSA+SHA{it}')}; {_AT_MOST_1_2}" for it in (256, 384))


@pytest.mark.parametrize(
    ("caller", "callee", "agreed"),
    [
        (_speaks("h2"), "pass", "TLSv1.3/None"),
        (_speaks("grpc-exp", "h2"), _speaks("h2"), "TLSv1.3/h2"),
        (_speaks("a", "b"), f"{_speaks('b')}; {_AT_MOST_1_2}", "TLSv1.2/b"),
        (_speaks("a", "b"), f"{_speaks('b')}; context.set_ecdh_curve('secp384r1')", "TLSv1.3/b"),
        (_AT_MOST_1_2, "context.minimum_version = ssl.TLSVersion.TLSv1_3", "refused"),
        (_uses("ECDHE+AESGCM"), _uses("ECDHE+CHACHA20"), "refused"),
        (_AT_MOST_1_2, "context.verify_mode = ssl.CERT_OPTIONAL", "TLSv1.2/None"),
        (_on_curve("secp384r1"), "pass", "TLSv1.3/None"),
        (_on_curve("secp384r1"), _on_curve("prime256v1"), "refused"),
        (_BY_SHA384, "pass", "TLSv1.2/None"),
        (_BY_SHA384, _BY_SHA256, "refused"),
    ],
    ids=[
        *("no ALPN", "second offer", "TLS 1.2", "retry", "versions", "ciphers", "no certificate"),
        *("a rare curve", "curves", "a rare signature", "signatures"),
    ],
)
def test_a_caller_over_tls_gets_the_callees_own_choice_or_refusal(
    tmp_path: Path, caller: str, callee: str, agreed: str
) -> None:
    code = f"""
        def shake(context, plain, is_server):
            try:
                connection = context.wrap_socket(plain, is_server)
                saw(f"{{connection.version()}}/{{connection.selected_alpn_protocol()}}")
            except ssl.SSLError:
                saw("refused")
            time.sleep(1e6)

        def answer():
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(os.environ["CERT"], os.environ["KEY"])
            {callee}
            shake(context, listen().accept()[0], True)

        def call():
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            {caller}
            shake(context, dial(), False)
    """
    assert seen_over_tls(tmp_path, code, may_warn=agreed == "refused") == [agreed, agreed]


@pytest.mark.parametrize("version", ["pass", _AT_MOST_1_2], ids=["TLS 1.3", "TLS 1.2"])
@pytest.mark.parametrize(
    ("signs_with", "outcome"),
    [(("ECDSA+SHA384",), "refused"), (("ECDSA+SHA384", "ECDSA+SHA256"), "True")],
    ids=["none in common", "its second choice"],
)
def test_a_caller_over_tls_must_sign_with_an_algorithm_that_the_callee_takes(
    tmp_path: Path, version: str, signs_with: tuple[str, ...], outcome: str
) -> None:
    code = f"""
        def answer():
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            {_signs_with("ECDSA+SHA256", whose="Client")}
            context.load_verify_locations(os.environ["CERT"].replace("tls_cert", "tls_ca"))
            context.verify_mode = ssl.CERT_REQUIRED
            try:
                saw(bool(context.wrap_socket(listen().accept()[0], True).getpeercert()))
            except ssl.SSLError:
                saw("refused")

        def call():
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            {_signs_with(*signs_with, whose="Client")}
            {version}
            with __import__("contextlib").suppress(OSError), context.wrap_socket(dial()):
                time.sleep(1e6)
    """
    assert seen_over_tls(tmp_path, code, may_warn=outcome == "refused") == [outcome]


def test_only_the_callee_judges_whether_a_callers_certificate_is_valid(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    expired = partialmethod(trustme.CA.issue_cert, not_after=datetime(2001, 1, 1, tzinfo=UTC))
    monkeypatch.setattr(trustme.CA, "issue_cert", expired)
    monkeypatch.setattr(ExtendedKeyUsageOID, "CLIENT_AUTH", ExtendedKeyUsageOID.TIME_STAMPING)
    code = """
        def answer():
            saw(over_tls(listen().accept()[0], True).recv(9))

        def call():
            with over_tls(dial(), False) as connection:
                connection.sendall(b"hi\\n")
                time.sleep(1e6)
    """
    assert seen_over_tls(tmp_path, code) == ["b'hi\\n'"]


@pytest.mark.parametrize("is_its_own", [False, True])
def test_a_callee_that_shows_another_certificate_than_the_named_one_does_not_pass(
    tmp_path: Path, is_its_own: bool
) -> None:
    own = trustme.CA().issue_cert("localhost").private_key_and_cert_chain_pem.bytes()
    code = f"""
        import ssl

        def answer():
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(*(["own.pem"] if {is_its_own} else os.environ["KEYS"].split()))
            with context.wrap_socket(listen().accept()[0], True):
                time.sleep(1e6)

        def call():
            context = ssl.create_default_context(cafile=os.environ["CA"])
            with context.wrap_socket(dial(), server_hostname="localhost"):
                time.sleep(1e6)
    """
    target = talking(code, CA="{tls_ca}", KEYS="{tls_cert} {tls_key}")
    process = replace(target.processes[0], ports={"talk": ChannelSpec("lines", tls=True)})
    files = (*target.files, TargetFile("own.pem", own))
    summary = run(tmp_path, replace(target, processes=(process,), files=files), GO, WAIT).summary
    assert not summary.violation
    assert ("another certificate" in summary.unjudged) == bool(summary.unjudged) == is_its_own
