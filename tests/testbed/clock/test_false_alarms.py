"""The clock that skips idle time makes no sound controller fail."""

import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.toy import cuts, make_target, winnow
from winnow.replay.driver import Replayer
from winnow.testbed.errors import ControllerError
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.trace.events import Summary
from winnow.trace.file import read_trace
from winnow.trace.outcome import Reason
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

SELECTS = r"""
#include <arpa/inet.h>
#include <stdlib.h>
#include <sys/select.h>
#include <unistd.h>

static fd_set all;
static int listener;

static void serve_once(void)
{
    fd_set ready = all;
    struct timeval tick = {0, 200000};
    /* The kernel looks at no more descriptors than the process has room for. */
    if (select(getdtablesize(), &ready, NULL, NULL, &tick) <= 0)
        return;
    for (int each = 0; each < FD_SETSIZE; each++) {
        char data[4096];
        if (!FD_ISSET(each, &ready))
            continue;
        if (each == listener) {
            int connection = accept(each, 0, 0);
            FD_SET(connection, &all);
            write(connection, "\4\0\0\10\0\0\0\0", 8);
        } else if (read(each, data, sizeof data) <= 0) {
            close(each);
            FD_CLR(each, &all);
        }
    }
}

int main(int count, char **words)
{
    struct sockaddr_in at = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&at, sizeof at) || listen(listener, 64))
        return 2;
    FD_SET(listener, &all);
    for (;;)
        serve_once();
}
"""


def require_clean_on_both_clocks(target: Path, folder: Path) -> None:
    command = ["record", target, "-t", "ring:8", "-s", cuts(folder, 4)]
    status, real, _ = winnow(*command, "--real-time")
    assert status == 0, f"the toy controller should be sound: {real}"
    status, skipping, _ = winnow(*command)
    said = (skipping.get("violation") or {}).get("text") or skipping
    assert status == 0, f"a false alarm, which real time does not give: {said}"


def test_a_select_that_times_out_does_not_overwrite_the_stack(tmp_path: Path) -> None:
    (tmp_path / "controller.c").write_text(SELECTS)
    subprocess.run(
        ["gcc", "-w", "-O0", "-o", "controller", "controller.c"], cwd=tmp_path, check=True
    )
    (tmp_path / "target.toml").write_text(
        'command = ["{here}/controller", "{openflow_port}"]\n[check]\ninvariants = ["crash"]\n'
    )
    require_clean_on_both_clocks(tmp_path, tmp_path)


# It answers each byte after 50 ms. With an argument, it leaves its parent as a daemon does.
DATABASE = """
import os, socket, sys, time
listener = socket.socket(socket.AF_UNIX)
listener.bind(sys.argv[1])
listener.listen()
if sys.argv[2:] and os.fork():
    os._exit(0)
print(os.getpid(), flush=True)
while True:
    connection, _ = listener.accept()
    try:
        while connection.recv(1):
            time.sleep(0.05)
            connection.send(b"k")
    except OSError:
        pass
"""
AFTER_CONNECTING = {
    "a-copied-descriptor": "first, database = database, database.dup(); first.close()",
    "a-forked-worker": "os.fork() and (database.close(), os._exit(os.wait()[1] and 1))",
    "a-service-that-is-a-daemon": "",
}


@pytest.mark.parametrize("way", AFTER_CONNECTING)
def test_a_service_outside_the_run_gets_real_time_to_answer(way: str, tmp_path: Path) -> None:
    name = str(tmp_path / "db")
    code = f"""
        database = socket.socket(socket.AF_UNIX)
        database.connect("{name}")
        {AFTER_CONNECTING[way]}
        database.settimeout(0.4)

        def react(switch):
            database.send(b"q")
            database.recv(1)
    """
    command = [sys.executable, "-c", DATABASE, name, *([] if AFTER_CONNECTING[way] else ["detach"])]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as service:
        assert service.stdout
        pid = int(service.stdout.readline())
        if not AFTER_CONNECTING[way]:
            service.wait()
        try:
            require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)
        finally:
            os.kill(pid, signal.SIGKILL)


def test_a_controller_with_a_sandbox_of_its_own_may_sleep(tmp_path: Path) -> None:
    """Its seccomp filter forbids `pause`, which it never calls, as a list of allowed calls does."""
    code = """
        import ctypes
        rules = [(0x20, 0, 0, 0), (0x15, 0, 1, 34), (6, 0, 0, 0x80000000), (6, 0, 0, 0x7FFF0000)]
        packed = b"".join(struct.pack("HBBI", *each) for each in rules)
        program = ctypes.create_string_buffer(packed)
        libc = ctypes.CDLL(None)
        assert libc.prctl(38, 1, 0, 0, 0) == 0
        description = struct.pack("HP", len(rules), ctypes.addressof(program))
        assert libc.prctl(22, 2, description, 0, 0) == 0

        def react(switch):
            began_s = time.monotonic()
            time.sleep(0.01)
            assert libc.usleep(10_000) == 0 and time.monotonic() >= began_s + 0.02
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)


def test_a_timer_whose_signal_is_still_pending_sends_no_more(tmp_path: Path) -> None:
    """So a replica that was paused wakes to one tick, and not to all those that it has missed."""
    code = """
        import ctypes, signal

        def react(switch):
            libc, timer, number = ctypes.CDLL(None), ctypes.c_void_p(), signal.SIGRTMIN + 4
            signal.pthread_sigmask(signal.SIG_BLOCK, [number])
            libc.timer_create(1, struct.pack("qii48x", 0, number, 0), ctypes.byref(timer))
            libc.timer_settime(timer, 0, struct.pack("4q", 0, 10**7, 0, 10**7), None)
            time.sleep(0.1)
            ticks = 0
            while signal.sigtimedwait([number], 0):
                ticks += 1
            libc.timer_delete(timer)
            assert ticks < 5, f"{ticks} ticks at once"
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)


def test_a_controller_that_goes_by_the_time_of_a_file_is_not_blamed(tmp_path: Path) -> None:
    code = """
        time.sleep(3)

        def react(switch):
            if switch == 7:
                with open("alive", "w"):
                    pass
                assert time.time() - os.stat("alive").st_mtime < 1, "the file is stale"
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)


def test_a_controller_that_goes_by_a_time_in_proc_is_not_blamed(tmp_path: Path) -> None:
    code = """
        time.sleep(3)

        def react(switch):
            if switch == 7:
                now_s = time.clock_gettime(time.CLOCK_BOOTTIME)
                with open("/proc/uptime") as uptime:
                    assert now_s - float(uptime.read().split()[0]) < 1, "the clocks disagree"
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)


def test_a_controller_that_keeps_the_uptime_open_is_not_blamed(tmp_path: Path) -> None:
    code = """
        uptime = os.open("/proc/uptime", os.O_RDONLY)

        def react(switch):
            began_s = float(os.pread(uptime, 99, 0).split()[0])
            time.sleep(0.2)
            assert float(os.pread(uptime, 99, 0).split()[0]) > began_s + 0.15
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)


BY_PACKETS = """
    time.sleep(3)

    def react(switch):
        ours, theirs = socket.socketpair(type=socket.SOCK_DGRAM)
        with ours, theirs:
            ours.setsockopt(socket.SOL_SOCKET, 29, 1)  # SO_TIMESTAMP
            theirs.send(b"x")
            sent_s, _ = struct.unpack("2q", ours.recvmsg(1, 99)[1][0][2])
        assert time.time() - sent_s < 2.5, "the packet is stale"
"""


def test_a_controller_that_goes_by_the_time_of_a_packet_is_not_blamed(tmp_path: Path) -> None:
    require_clean_on_both_clocks(make_target(tmp_path / "toy", BY_PACKETS), tmp_path)


def test_a_replay_blames_no_controller_that_goes_by_the_time_of_a_packet(tmp_path: Path) -> None:
    trace, target = tmp_path / "run.trace", make_target(tmp_path / "toy", BY_PACKETS)
    winnow("record", target, "-t", "ring:8", "-s", cuts(tmp_path, 1), "-o", trace, "--real-time")
    assert Replayer(read_trace(trace)).attempt().violation is None


def test_a_neighbour_blames_no_controller_that_skipped_time_has_misled(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    trace, target = tmp_path / "run.trace", make_target(tmp_path / "toy", BY_PACKETS)
    winnow("record", target, "-t", "ring:8", "-s", cuts(tmp_path, 1), "-o", trace, "--real-time")
    replayer = Replayer(read_trace(trace))
    plan = replace(replayer.whole_plan(), is_neighbour=True)
    monkeypatch.setattr(replayer, "_plan_for", lambda _: plan)
    attempt = replayer.attempt(real_time=True)
    assert attempt.violation is None and attempt.is_unknown


def test_the_fuzzer_skips_nothing_for_a_controller_that_starts_by_asking_for_packets_times(
    tmp_path: Path,
) -> None:
    asks = "socket.socket().setsockopt(socket.SOL_SOCKET, 29, 1)"
    target = make_target(tmp_path / "toy", f"{BY_PACKETS}\n    {asks}")
    loaded, ring = load_target(target / "target.toml"), load_topology("ring:4")
    summary = record(loaded, ring, lambda _: [Line("link-down", a=1, b=2)], None, made_by="fuzz")
    assert summary.violation is None and not summary.skipped_s


@pytest.mark.parametrize(
    ("asking", "reading"),
    [
        ("ours.setsockopt(socket.SOL_SOCKET, 63, 1)", "ours.recvmsg(1, 99)[1][0][2]"),
        ("pass", "ours.recv(1) and fcntl.ioctl(ours, 0x8906, bytes(16))"),
    ],
    ids=["SO_TIMESTAMP_NEW", "SIOCGSTAMP"],
)
def test_a_controller_that_a_packets_time_would_end_as_it_starts_is_not_blamed(
    tmp_path: Path, asking: str, reading: str
) -> None:
    code = f"""
        import fcntl
        time.sleep(3)
        ours = socket.socket(type=socket.SOCK_DGRAM)
        ours.bind(("127.0.0.1", 0))
        {asking}
        ours.sendto(b"x", ours.getsockname())
        assert time.time() - struct.unpack("2q", {reading})[0] < 2.5, "the packet is stale"

        def react(switch):
            pass
    """
    trace, target = tmp_path / "run.trace", make_target(tmp_path / "toy", code)
    assert winnow("record", target, "-t", "ring:8", "-s", cuts(tmp_path, 1), "-o", trace)[0] == 0
    assert Replayer(read_trace(trace)).attempt().has_run


def test_a_controller_that_goes_by_adjtimex_is_not_blamed(tmp_path: Path) -> None:
    code = """
        import ctypes
        time.sleep(3)

        def react(switch):
            details = ctypes.create_string_buffer(256)
            ctypes.CDLL(None).adjtimex(details)
            assert time.time() - struct.unpack_from("q", details, 72)[0] < 2.5, "it is behind"
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)


def test_an_ignored_signal_does_not_restart_a_sockets_timeout(tmp_path: Path) -> None:
    code = """
        import contextlib, signal, socket, subprocess
        signal.signal(signal.SIGUSR1, signal.SIG_IGN)
        subprocess.Popen(["sh", "-c", "for _ in 1 2; do sleep 1.4; kill -USR1 $PPID; done"])
        near, far = socket.socketpair()
        near.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("2q", 3, 0))
        began_s = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            near.recv(1)
        took_s = time.monotonic() - began_s

        def react(switch):
            assert 2.9 < took_s < 5.5, took_s
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)


@pytest.mark.parametrize(
    ("call", "mask"),
    [("epoll_wait", None), ("epoll_pwait", None), ("epoll_pwait", bytes(128))],
    ids=["epoll_wait", "epoll_pwait", "with a mask"],
)
def test_an_ignored_signal_neither_ends_a_timed_epoll_wait_nor_begins_it_anew(
    tmp_path: Path, call: str, mask: bytes | None
) -> None:
    code = f"""
        import ctypes, select, subprocess
        subprocess.Popen(["sleep", "1.5"])
        epoll, event = select.epoll(), ctypes.create_string_buffer(12)
        began_s = time.monotonic()
        count = ctypes.CDLL(None).{call}(epoll.fileno(), event, 1, 2000, {mask!r})
        took_s = time.monotonic() - began_s

        def react(switch):
            assert count == 0 and 2 <= took_s < 3.5, (count, took_s)
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)


@pytest.mark.parametrize(("ignored", "handled"), [(10, 12), (12, 10)])
def test_a_handled_signal_ends_an_epoll_pwait_though_an_ignored_one_comes_with_it(
    tmp_path: Path, ignored: int, handled: int
) -> None:
    code = f"""
        import ctypes, select, signal
        signal.signal({ignored}, signal.SIG_IGN), signal.signal({handled}, lambda *_: None)
        signal.pthread_sigmask(signal.SIG_BLOCK, [{ignored}, {handled}])
        signal.raise_signal({ignored}), signal.raise_signal({handled})
        epoll, event = select.epoll(), ctypes.create_string_buffer(12)
        count = ctypes.CDLL(None).epoll_pwait(epoll.fileno(), event, 1, 2000, bytes(128))

        def react(switch):
            assert count == -1
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)


def test_a_controller_that_keeps_a_late_starters_stat_open_is_not_blamed(tmp_path: Path) -> None:
    code = """
        import subprocess
        time.sleep(1)
        child = subprocess.Popen(["sleep", "0.5"])
        stat = os.open(f"/proc/{child.pid}/stat", os.O_RDONLY)
        os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)

        def react(switch):
            assert b") Z" in os.pread(stat, 99, 0), "its child seems to live"
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)


@pytest.fixture
def asks_outside(tmp_path: Path) -> Iterator[Path]:
    """A correct target, whose questions in a file another program answers within a second."""
    code = f"""
        def react(switch):
            if len(down) == 1:
                open("{tmp_path}/question", "w").close()
                time.sleep(3)
                assert not os.path.exists("{tmp_path}/question"), "nobody has answered"
    """
    file = make_target(tmp_path / "toy", code) / "target.toml"
    file.write_text(file.read_text().replace("grace = 0.5", "grace = 4"))
    script = "while sleep 0.1; do [ ! -e question ] || (sleep 0.9; rm question); done"
    with subprocess.Popen(["sh", "-c", script], cwd=tmp_path) as outside:
        yield file
        outside.kill()


def test_a_controller_that_asks_an_outside_program_through_a_file_is_not_blamed(
    asks_outside: Path, tmp_path: Path
) -> None:
    require_clean_on_both_clocks(asks_outside, tmp_path)


def test_a_question_through_an_outside_file_is_not_blamed_on_another_build(
    asks_outside: Path, tmp_path: Path
) -> None:
    buggy, trace = make_target(tmp_path / "old", "def react(switch): 1 / 0"), tmp_path / "run.trace"
    (buggy / "target.toml").write_text(asks_outside.read_text())
    assert winnow("record", buggy, "-t", "ring:4", "-s", cuts(tmp_path, 1), "-o", trace)[0] == 1
    attempt = Replayer(read_trace(trace), load_target(asks_outside)).attempt()
    assert (attempt.outcome, attempt.violation) == ("inconclusive", None)


def _fuzzed(target: Path, trace: Path) -> Summary:
    lines, options = (
        [Line("link-down", a=1, b=2)],
        Options(watches_out_grace=True, settles_doubt=True),
    )
    ring = load_topology("ring:4")
    return record(load_target(target), ring, lambda _: lines, trace, options, made_by="fuzz")


def test_a_fuzzers_failure_that_only_skipping_causes_keeps_its_trace_and_has_no_verdict(
    asks_outside: Path, tmp_path: Path
) -> None:
    outcome = _fuzzed(asks_outside, trace := tmp_path / "run.trace").outcome
    assert outcome.reason is Reason.UNCONFIRMED and f"{tmp_path}/question" in outcome.detail
    assert read_trace(trace).summary.violation


def test_a_recorded_race_that_stays_away_in_real_time_keeps_its_trace_and_does_not_pass(
    tmp_path: Path,
) -> None:
    code = f"""
        with open("{tmp_path}/runs", "ab") as runs:
            is_first = not runs.tell()
            runs.write(b".")
        time.sleep(1)
        def react(switch): assert not is_first
    """
    target, trace = make_target(tmp_path / "toy", code), tmp_path / "run.trace"
    status, _, _ = winnow("record", target, "-t", "ring:4", "-s", cuts(tmp_path, 1), "-o", trace)
    assert status == 4 and read_trace(trace).summary.violation


def test_a_true_failure_that_could_have_seen_the_skipping_counts_once_it_has_come_in_real_time(
    tmp_path: Path,
) -> None:
    code = f"""
        open("{tmp_path}/log", "a").write("x")
        time.sleep(1)
        def react(switch): 1 / 0
    """
    summary = _fuzzed(make_target(tmp_path / "toy", code), tmp_path / "run.trace")
    assert summary.outcome.reason is Reason.VIOLATION and summary.skipped_s
    assert len((tmp_path / "log").read_text()) > 1


def test_a_controller_that_asks_an_outside_program_by_a_datagram_is_not_blamed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", "shared")
    with socket.socket(type=socket.SOCK_DGRAM) as outside:
        outside.bind(("127.0.0.1", 0))
        outside.settimeout(0.1)
        code = f"""
            (asker := socket.socket(type=socket.SOCK_DGRAM)).settimeout(2)
            asker.sendto(b"?", {outside.getsockname()})
            asker.recv(1)
            def react(switch): pass
        """

        def answer() -> None:
            while not checked.done():
                with suppress(TimeoutError):
                    _, asker = outside.recvfrom(1)
                    time.sleep(0.5)
                    outside.sendto(b"!", asker)

        with ThreadPoolExecutor() as pool:
            target = make_target(tmp_path / "toy", code)
            checked = pool.submit(require_clean_on_both_clocks, target, tmp_path)
            answer()
        checked.result()


def test_a_controller_that_counts_the_overruns_of_a_timer_is_not_blamed(tmp_path: Path) -> None:
    code = """
        import ctypes, signal
        libc, timer = ctypes.CDLL("librt.so.1"), ctypes.c_void_p()
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
        libc.timer_create(time.CLOCK_MONOTONIC, None, ctypes.byref(timer))
        libc.timer_settime(timer, 0, struct.pack("4q", 0, 10**8, 0, 10**8), None)
        time.sleep(1)
        signal.sigwait([signal.SIGALRM])
        overruns = libc.timer_getoverrun(timer)

        def react(switch):
            assert overruns > 5, "it has lost ticks"
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)


def test_a_controller_that_goes_by_the_start_of_a_process_is_not_blamed(tmp_path: Path) -> None:
    code = """
        import subprocess
        time.sleep(3)

        def react(switch):
            before_s = time.clock_gettime(time.CLOCK_BOOTTIME)
            with subprocess.Popen(["cat", "/proc/self/stat", "-"], stdin=-1, stdout=-1) as child:
                for stat in (child.stdout.readline(), open(f"/proc/{child.pid}/stat").read()):
                    started_s = int(stat.split()[21]) / os.sysconf("SC_CLK_TCK")
                    assert before_s - 0.05 < started_s <= time.clock_gettime(time.CLOCK_BOOTTIME)
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)


def test_the_fuzzer_blames_no_controller_that_first_asks_for_the_times_of_packets_in_mid_run(
    tmp_path: Path,
) -> None:
    only_later = "(switch):\n        if not os.path.exists('go'): return"
    code = BY_PACKETS.replace("(switch):", only_later)
    target = load_target(make_target(tmp_path / "toy", code) / "target.toml")
    lines = [Line("run", replica=0, command=("touch", "go")), Line("link-down", a=1, b=2)]
    with pytest.raises(ControllerError, match="--real-time") as raised:
        record(target, load_topology("ring:4"), lambda _: lines, None, made_by="fuzz")
    assert raised.value.outcome.ending == "unknown"


def test_a_controller_that_goes_by_the_processors_counter_is_not_blamed(tmp_path: Path) -> None:
    source = "unsigned long long ticks(void) { return __builtin_ia32_rdtsc(); }"
    library = tmp_path / "counter.so"
    subprocess.run(["gcc", "-shared", "-xc", "-o", library, "-"], input=source.encode(), check=True)
    code = f"""
        import ctypes
        ticks = ctypes.CDLL("{library}").ticks
        ticks.restype = ctypes.c_uint64
        before = ticks()
        time.sleep(2)
        assert ticks() - before > 1e9, "no processor is that slow"

        def react(switch):
            pass
    """
    require_clean_on_both_clocks(make_target(tmp_path / "toy", code), tmp_path)
