"""Each way in which a program can wait. `waits.py NAME SECONDS` waits so, and checks the result."""

import ctypes
import errno
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

libc = ctypes.CDLL(None, use_errno=True)
SECONDS = int(sys.argv[2])
NEVER_READABLE, _ = os.pipe()
_SYS_NANOSLEEP, _SYS_CLOCK_GETTIME, _ABSOLUTE = 35, 228, 1


def times(*seconds: float) -> bytes:
    return b"".join(struct.pack("ll", int(each), int(each % 1 * 1e9)) for each in seconds)


def sleep() -> None:
    time.sleep(SECONDS)


def nanosleep() -> None:
    assert libc.syscall(_SYS_NANOSLEEP, times(SECONDS), None) == 0


def select_call() -> None:
    assert select.select([NEVER_READABLE], [], [], SECONDS) == ([], [], [])


def poll() -> None:
    watcher = select.poll()
    watcher.register(NEVER_READABLE)
    assert watcher.poll(1000 * SECONDS) == []


def epoll() -> None:
    assert select.epoll().poll(SECONDS) == []


def lock_in_a_thread() -> None:
    thread = threading.Thread(target=threading.Event().wait, args=(SECONDS,))
    thread.start()
    thread.join()


def signal_wait() -> None:
    assert signal.sigtimedwait([signal.SIGUSR1], SECONDS) is None


def child_program() -> None:
    subprocess.run(["sh", "-c", f"sleep {SECONDS}"], check=True)


def _await_alarms(count: int) -> None:
    for _ in range(count):
        signal.sigwait([signal.SIGALRM])


def alarm() -> None:
    signal.alarm(5 * SECONDS)
    assert signal.alarm(SECONDS) == 5 * SECONDS
    _await_alarms(1)


def interval_timer() -> None:
    signal.setitimer(signal.ITIMER_REAL, SECONDS / 4, SECONDS / 4)
    _await_alarms(4)
    assert signal.getitimer(signal.ITIMER_REAL)[1] == SECONDS / 4


def posix_timer() -> None:
    timer = ctypes.c_void_p()
    assert libc.timer_create(time.CLOCK_REALTIME, None, ctypes.byref(timer)) == 0
    assert libc.timer_settime(timer, _ABSOLUTE, times(0, time.time() + SECONDS), None) == 0
    _await_alarms(1)


def posix_timer_with_a_thread() -> None:
    rang, timer, by_a_thread = threading.Event(), ctypes.c_void_p(), 2
    callback = ctypes.CFUNCTYPE(None, ctypes.c_long)(lambda _: rang.set())
    event = struct.pack("liiP40x", 0, 0, by_a_thread, ctypes.cast(callback, ctypes.c_void_p).value)
    assert libc.timer_create(time.CLOCK_MONOTONIC, event, ctypes.byref(timer)) == 0
    assert libc.timer_settime(timer, 0, times(0, SECONDS), None) == 0
    rang.wait()


def timerfd() -> None:
    timer, first_s = libc.timerfd_create(time.CLOCK_MONOTONIC, 0), time.monotonic() + SECONDS / 4
    assert libc.timerfd_settime(timer, _ABSOLUTE, times(SECONDS / 4, first_s), None) == 0
    assert [os.read(timer, 8)[0] for _ in range(4)] == [1] * 4


def _armed_timerfd(interval_s: float, first_s: float) -> int:
    timer: int = libc.timerfd_create(time.CLOCK_MONOTONIC, 0)
    assert libc.timerfd_settime(timer, 0, times(interval_s, first_s), None) == 0
    return timer


def timerfd_that_is_read_late() -> None:
    timer = _armed_timerfd(SECONDS / 4, SECONDS / 8)
    time.sleep(SECONDS)
    assert os.read(timer, 8)[0] == 4


def timerfd_under_another_number() -> None:
    timer = _armed_timerfd(0, SECONDS)
    copy = os.dup(timer)
    os.close(timer)
    os.read(copy, 8)


def timerfd_of_a_daemon_whose_parent_has_exited() -> None:
    rung, ringing = os.pipe()
    if not os.fork():
        timer = _armed_timerfd(0, SECONDS)
        if not os.fork():
            os.write(ringing, os.read(timer, 8))
        os._exit(0)
    os.read(rung, 8)


def epoll_through_a_signal_that_is_ignored() -> None:
    watcher, event = select.epoll(), ctypes.create_string_buffer(12)
    with subprocess.Popen(["sleep", str(SECONDS / 4)]):
        assert libc.epoll_wait(watcher.fileno(), event, 1, 500 * SECONDS) == 0
    watcher.register(_armed_timerfd(0, SECONDS / 2))
    with subprocess.Popen(["sleep", str(SECONDS / 4)]):
        assert libc.epoll_wait(watcher.fileno(), event, 1, -1) == 1


def counting_ticks() -> None:
    began_s = os.times().elapsed
    time.sleep(SECONDS)
    assert os.times().elapsed - began_s > SECONDS - 0.1


def socket_timeout() -> None:
    one, _other = socket.socketpair()
    one.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, times(SECONDS))
    assert libc.recv(one.fileno(), ctypes.create_string_buffer(1), 1, 0) == -1
    assert ctypes.get_errno() == errno.EAGAIN


def sleep_cut_short_by_a_handler() -> None:
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
    signal.alarm(SECONDS)
    left = ctypes.create_string_buffer(16)
    assert libc.nanosleep(times(3 * SECONDS + 0.9), left) == -1
    assert ctypes.get_errno() == errno.EINTR and struct.unpack("ll", left)[0] == 2 * SECONDS


def sleep_through_a_pause() -> None:
    pause = f"sleep {SECONDS / 4}; kill -STOP $PPID; sleep {SECONDS / 2}; kill -CONT $PPID"
    with subprocess.Popen(["sh", "-c", pause]):
        assert libc.nanosleep(times(SECONDS), None) == 0


def asking_the_kernel_for_the_time() -> None:
    time.sleep(SECONDS)
    told = ctypes.create_string_buffer(16)
    assert libc.syscall(_SYS_CLOCK_GETTIME, time.CLOCK_REALTIME, told) == 0
    assert abs(struct.unpack("ll", told)[0] - time.time()) < SECONDS / 2
    assert time.process_time() < SECONDS / 2


def exchanges_that_nagle_holds_back() -> None:
    """Two small writes and then a read. In real time, each round waits 40 ms for an ACK."""
    server = socket.create_server(("127.0.0.1", 0))
    client = socket.create_connection(server.getsockname())
    served, began_s = server.accept()[0], time.monotonic()
    for sender, receiver in [(client, served), (served, client)] * 10:
        sender.send(b"a")
        sender.send(b"b")
        assert receiver.recv(2, socket.MSG_WAITALL) == b"ab"
    time.sleep(max(began_s + SECONDS - time.monotonic(), 0))


if __name__ == "__main__":
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
    time.sleep(SECONDS)  # so that the wait begins with a lead
    began_s = time.monotonic()
    globals()[sys.argv[1]]()
    print(time.monotonic() - began_s)
