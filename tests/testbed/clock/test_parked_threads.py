"""Threads on a private futex are not looked at until something may have woken them."""

import signal
import sys
from pathlib import Path

import pytest

from tests.testbed.clock.bench import Bench
from winnow.testbed.processes.process import Process

# The worker reports how much time has passed since its cue, on the run's clock.
_PARKED = """
import fcntl, os, signal, sys, threading, time
def work(*_):
    cued_s, until_s = float(os.read(cue, 99)), time.thread_time() + 0.05
    while time.thread_time() < until_s: pass
    print(time.time() - cued_s, flush=True)
    os._exit(0)
cue, cueing = os.pipe()
parent, lock = os.getpid(), threading.Semaphore(0)
for each in (signal.SIGUSR1, signal.SIGIO, signal.SIGCHLD, signal.SIGALRM):
    signal.signal(each, work)
{preparing}
if not os.fork():
    time.sleep(100)
    os.write(cueing, b"%f" % time.time())
    {waking}
    time.sleep(500)
print("parked", flush=True)
lock.acquire()
work()
"""
_BY_A_READER = """import select
steps = lambda: [select.select([cue], [], []), lock.release(), signal.pause()]
threading.Thread(target=steps).start()
"""
_BY_SIGIO = "fcntl.fcntl(cue, fcntl.F_SETOWN, parent); fcntl.fcntl(cue, fcntl.F_SETFL, os.O_ASYNC)"


@pytest.mark.parametrize(
    ("preparing", "waking"),
    [
        ("", "os.kill(parent, signal.SIGUSR1)"),
        ("", "os._exit(0)"),
        (_BY_SIGIO, ""),
        (_BY_A_READER, ""),
    ],
    ids=["a signal", "a child's end", "SIGIO", "a thread of its own"],
)
def test_no_time_is_skipped_once_something_has_woken_a_parked_thread(
    bench: Bench, preparing: str, waking: str
) -> None:
    took_s = float(bench.python(_PARKED.format(preparing=preparing, waking=waking)))
    assert took_s <= bench.poller.real_s and bench.poller.skipped_s > 50


def parked(bench: Bench, code: str) -> Process:
    process = bench.start(sys.executable, "-c", code)
    while bench.poller.skipped_s < 1:
        bench.clock.pass_time(0.05, 0.002, may_skip=True)
        bench.poller.serve(bench.poller.wait(0))
    return process


def test_no_time_is_skipped_once_winnow_has_signalled_a_parked_thread(bench: Bench) -> None:
    code = """import signal, threading
signal.signal(signal.SIGUSR1, lambda *_: exit(not sum(range(10**7))))
threading.Event().wait()"""
    process = parked(bench, code)
    skipped_s = bench.poller.skipped_s
    process.send_signal(signal.SIGUSR1)
    bench.finish(process)
    assert bench.poller.skipped_s == skipped_s


def test_a_ticking_process_costs_no_look_at_the_parked_threads_of_another(bench: Bench) -> None:
    def reads() -> int:
        counters = Path(f"/proc/{bench.clock.pids[0]}/io").read_text()
        return int(counters.partition("syscr:")[2].split()[0])

    code = "import threading as t; [t.Thread(target=t.Event().wait).start() for _ in range(200)]"
    crowd, before = parked(bench, code), reads()
    bench.python("for _ in range(500): time.sleep(0.04)")
    assert reads() - before < 500 * 200 / 4
    crowd.kill()


def test_no_time_is_skipped_while_two_threads_wake_each_other_across_cores(bench: Bench) -> None:
    code = """import queue, threading
there, back = queue.Queue(), queue.Queue()
threading.Thread(target=lambda: [back.put(each) for each in iter(there.get, 0)]).start()
for _ in range(10000): there.put(1); back.get(timeout=1000)
there.put(0)"""
    process = bench.start(sys.executable, "-c", code)
    while process.exit_status is None:
        bench.clock.pass_time(0.05, 0.0001, may_skip=True)  # so that it looks very often
        bench.poller.serve(bench.poller.wait(0))
    assert (process.exit_status, bench.poller.skipped_s) == (0, 0)


# Each of the threads blocks in a read of a TCP connection, whose other end is in `callers`.
_READERS = """import os, socket, threading
server = socket.create_server(("127.0.0.1", 0), backlog=999)
callers = [socket.create_connection(server.getsockname()) for _ in range(200)]
called = [server.accept()[0] for _ in callers]
for each in called[2:]:
    threading.Thread(target=each.recv, args=(1,), daemon=True).start()
"""


@pytest.mark.parametrize("order", [(0, 0, 0, 0), (0, 1, 1, 0)], ids=["one socket", "two in turns"])
def test_no_time_is_skipped_once_data_has_woken_a_reading_thread(
    bench: Bench, order: tuple[int, ...]
) -> None:
    code = f"""
def serve():
    for at in {order}:
        sent_s, until_s = float(called[at].recv(99)), time.thread_time() + 0.05
        while time.thread_time() < until_s: pass
        took_s.append(time.time() - sent_s)
took_s = []
threading.Thread(target=serve).start()
for at in {order}:
    time.sleep(20)
    callers[at].send(b"%f" % time.time())
time.sleep(20)
print(len(took_s), sum(took_s))
"""
    served, took_s = bench.python(_READERS.replace("200", "12") + code).split()
    assert served == "4" and float(took_s) <= bench.poller.real_s and bench.poller.skipped_s > 50


def test_no_stop_is_lost_and_no_work_is_skipped_in_a_crowd_of_threads(bench: Bench) -> None:
    """Their timers fall due together, so that one signal stands for many stops."""
    code = """
def tick():
    for beat in range(1, 21):
        time.sleep(max(began_s + 10 * beat - time.time(), 0))
        until_s = time.thread_time() + 0.001
        while time.thread_time() < until_s: pass
        late_s.append(time.time() - began_s - 10 * beat)
began_s, late_s = time.time(), []
tickers = [threading.Thread(target=tick) for _ in range(8)]
for each in tickers: each.start()
for each in tickers: each.join()
print(len(late_s), max(late_s))
"""
    ticks, late_s = bench.python(_READERS.replace("200", "300") + code).split()
    assert ticks == "160" and float(late_s) <= bench.poller.real_s < bench.poller.skipped_s


def test_a_tick_costs_no_look_at_the_threads_that_block_in_a_read(bench: Bench) -> None:
    bench.python(_READERS + "for _ in range(200): time.sleep(0.04)")
    counters = Path(f"/proc/{bench.clock.pids[0]}/io").read_text()
    assert int(counters.partition("syscr:")[2].split()[0]) < 200 * 200 / 2


def test_a_threads_end_costs_no_look_at_the_threads_that_block_in_a_read(bench: Bench) -> None:
    code = "for _ in range(200): threading.Thread(target=int).start(); time.sleep(0.04)"
    bench.python(_READERS + code)
    counters = Path(f"/proc/{bench.clock.pids[0]}/io").read_text()
    assert int(counters.partition("syscr:")[2].split()[0]) < 200 * 200 / 2


def test_no_time_is_skipped_once_a_threads_end_has_signalled_its_child(bench: Bench) -> None:
    code = """import ctypes, os, signal, threading
def work(*_):
    cued_s, until_s = float(os.read(cue, 99)), time.thread_time() + 0.05
    while time.thread_time() < until_s: pass
    print(time.time() - cued_s, flush=True)
    os._exit(0)
def fork():
    if not os.fork():
        signal.signal(signal.SIGUSR1, work)
        ctypes.CDLL(None).prctl(1, int(signal.SIGUSR1))  # PR_SET_PDEATHSIG
        threading.Semaphore(0).acquire()
    time.sleep(100)
    os.write(cueing, b"%f" % time.time())
cue, cueing = os.pipe()
threading.Thread(target=fork).start()
time.sleep(200)
"""
    assert float(bench.python(code)) <= bench.poller.real_s and bench.poller.skipped_s > 50
