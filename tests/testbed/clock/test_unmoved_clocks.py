"""The processor's counter and the kernel's TCP timers, which know nothing of skipped time."""

import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from tests.testbed.clock.bench import Bench

_HEADERS = "signal.h", "stdio.h", "stdlib.h", "time.h", "unistd.h", "x86intrin.h"
_CONNECTED = """
import socket, struct
from socket import *
server = create_server(("127.0.0.1", 0), backlog=0)
address = server.getsockname()
caller = create_connection(address)
called, _ = server.accept()
"""


def compiled(folder: Path, body: str) -> str:
    source = "".join(f"#include <{each}>\n" for each in _HEADERS) + f"int main(void) {{ {body} }}"
    program = folder / "program"
    subprocess.run(["cc", "-w", "-xc", "-o", program, "-"], input=source.encode(), check=True)
    return str(program)


@pytest.mark.parametrize("reading", ["__rdtsc()", "__rdtscp(&(unsigned){0})"])
def test_the_counter_goes_at_its_usual_rate_through_skipped_time(
    bench: Bench, tmp_path: Path, reading: str
) -> None:
    """The program prints the least and the greatest rate that fit its readings of the clock."""
    program = compiled(
        tmp_path,
        f"""
        #define NOW (clock_gettime(CLOCK_MONOTONIC, &now), now.tv_sec + now.tv_nsec / 1e9)
        struct timespec now;
        double early = NOW, first = {reading}, began = NOW;
        usleep(getenv("BRIEFLY") ? 100000 : 100000000);
        double ended = NOW, ticks = {reading} - first, late = NOW;
        printf("%f %f", ticks / (late - early), ticks / (ended - began));""",
    )
    real_least, real_most = map(
        float, subprocess.check_output(program, env={"BRIEFLY": "1"}).split()
    )
    least, most = map(float, bench.finish(bench.start(program)).split())
    assert least < 1.001 * real_most and real_least < 1.001 * most
    assert bench.poller.skipped_s > 50 and not bench.clock.has_misled


def test_a_true_fault_still_reaches_its_handler_after_a_reading_of_the_counter(
    bench: Bench, tmp_path: Path
) -> None:
    body = 'void caught() { _exit(0); } signal(SIGSEGV, caught); __rdtsc(); asm("hlt"); return 1;'
    bench.finish(bench.start(compiled(tmp_path, body)))
    assert not bench.clock.has_misled


@pytest.mark.parametrize(
    ("body", "reason"),
    [
        ("signal(SIGSEGV, exit); sigblock(-1); __rdtsc();", "while it blocks SIGSEGV"),
        ("for (;;) __rdtsc();", "too often"),
    ],
    ids=["a lost handler", "endless readings"],
)
def test_a_run_that_the_trapped_counter_may_have_harmed_proves_nothing(
    bench: Bench, tmp_path: Path, body: str, reason: str
) -> None:
    process = bench.start(compiled(tmp_path, body))
    while process.exit_status is None and not bench.clock.has_misled:
        bench.poller.serve(bench.poller.wait(0.05))
    process.kill()
    assert bench.clock.has_misled and reason in bench.clock.obstacle


@pytest.mark.parametrize(
    "sending",
    [
        "called.setsockopt(IPPROTO_TCP, TCP_CORK, 1); called.send(b'x')",
        "called.send(b'x', MSG_MORE)",
    ],
    ids=["TCP_CORK", "MSG_MORE"],
)
def test_corked_data_arrives_before_its_reader_gives_up(bench: Bench, sending: str) -> None:
    bench.python(f"{_CONNECTED}{sending}; caller.settimeout(3); caller.recv(1); time.sleep(100)")
    assert bench.poller.skipped_s > 50


@pytest.mark.parametrize("is_forked", [False, True])
def test_a_timer_that_a_connection_has_from_its_listener_is_not_skipped_past(
    bench: Bench, is_forked: bool
) -> None:
    code = f"""
import os
server.setsockopt(IPPROTO_TCP, TCP_CORK, 1)
if {is_forked} and os.fork():
    exit(bool(os.wait()[1]))
caller = create_connection(address, timeout=3)
called, _ = server.accept()
called.send(b"x"); caller.recv(1); time.sleep(100)
"""
    bench.python(_CONNECTED + code)
    assert bench.poller.skipped_s > 50


def test_a_user_timeout_ends_a_stuck_connection_before_a_later_timer_does(bench: Bench) -> None:
    code = """
caller.setsockopt(IPPROTO_TCP, TCP_USER_TIMEOUT, 500)
time.sleep(100)
caller.settimeout(20)
try:
    caller.sendall(bytes(1 << 26))
except TimeoutError as error:
    print("the kernel" if error.errno else "Python")
"""
    assert bench.python(_CONNECTED + code) == "the kernel"
    assert bench.poller.skipped_s > 50 and not bench.clock.obstacle


def test_a_call_that_a_full_listener_dropped_is_repeated_before_the_caller_gives_up(
    bench: Bench,
) -> None:
    code = """
import threading
waiting = create_connection(address)
threading.Timer(0.2, server.accept).start()
create_connection(address, timeout=10)
"""
    bench.python(_CONNECTED + code)


@pytest.mark.parametrize(
    ("code", "is_misled"),
    [
        ("caller.getsockopt(IPPROTO_TCP, TCP_INFO, 256)", True),
        ("server.setsockopt(IPPROTO_TCP, TCP_DEFER_ACCEPT, 5)", True),
        ("caller.setsockopt(SOL_SOCKET, SO_LINGER, struct.pack('ii', 1, 5))", True),
        ("caller.setsockopt(SOL_SOCKET, SO_LINGER, struct.pack('ii', 1, 0))", False),
        ("caller.setsockopt(SOL_SOCKET, SO_KEEPALIVE, 1)", False),
        ("called.close(); caller.close(); server.close(); socket().bind(address)", True),
        ("socket().bind(address)", False),
    ],
)
def test_a_run_proves_nothing_only_if_it_met_a_tcp_timer_that_skipped_time_left_behind(
    bench: Bench, code: str, is_misled: bool
) -> None:
    bench.python(f"{_CONNECTED}time.sleep(100)\ntry: {code}\nexcept OSError: pass")
    assert bench.clock.has_misled == is_misled


def test_a_process_that_is_said_to_read_no_ages_from_tcp_info_leaves_time_skipping(
    bench: Bench, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("WINNOW_TCP_INFO", "no-ages")
    bench.python(f"{_CONNECTED}time.sleep(100)\ncaller.getsockopt(IPPROTO_TCP, TCP_INFO, 256)")
    assert bench.clock.is_skipping
    assert not bench.clock.has_misled


@pytest.mark.parametrize(
    ("making", "shows"),
    [
        ("it.bind('')", False),  # as etcd does, for journald
        ("it.bind('own')", True),
        ("open('../outside', 'w')", True),
        ("open('own', 'w'); open('/dev/null', 'w'); open('/etc/hosts')", False),
    ],
)
def test_skipping_can_show_only_through_what_another_program_can_answer(
    tmp_path: Path, making: str, shows: bool
) -> None:
    (own := tmp_path / "run").mkdir()
    code = f"""import os, socket, time; os.chdir("{own}")
it = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); {making}; time.sleep(10)"""
    with closing(Bench()) as bench:
        bench.clock.start(notes_opened_files=True)
        bench.finish(bench.start(sys.executable, "-c", code))
        assert bool(bench.clock.why_time_shows([own])) == shows
