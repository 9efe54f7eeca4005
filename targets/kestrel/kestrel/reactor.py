"""The main thread's loop: sockets, timers, and the results of worker threads."""

import heapq
import itertools
import os
import queue
import random
import select
import socket
import threading
import time
import traceback
from collections.abc import Callable
from functools import partial
from typing import TypeVar

Result = TypeVar("Result")
Action = Callable[[], None]


class Timer:
    def __init__(self, action: Action) -> None:
        self.action: Action | None = action

    def cancel(self) -> None:
        self.action = None


class Reactor:
    def __init__(self) -> None:
        self.poller = select.epoll()
        self.unflushed: dict[Stream, None] = {}  # in the order of their first write
        self._handlers: dict[int, Action] = {}
        self._timers: list[tuple[float, int, Timer]] = []
        self._timer_numbers = itertools.count()
        self._posted: queue.SimpleQueue[Action] = queue.SimpleQueue()
        self._doorbell = os.eventfd(0, os.EFD_NONBLOCK)
        self.watch(self._doorbell, self._run_posted)

    def watch(self, descriptor: int, on_ready: Action) -> None:
        self._handlers[descriptor] = on_ready
        self.poller.register(descriptor, select.EPOLLIN)

    def forget(self, descriptor: int) -> None:
        del self._handlers[descriptor]
        self.poller.unregister(descriptor)

    def listen(self, port: int, on_connection: Callable[[socket.socket], object]) -> None:
        listener = socket.create_server(("127.0.0.1", port), backlog=4096)
        listener.setblocking(False)

        def accept() -> None:
            while True:
                try:
                    connection, _ = listener.accept()
                except (BlockingIOError, ConnectionAbortedError):
                    return
                on_connection(connection)

        self.watch(listener.fileno(), accept)

    def later(self, between_s: tuple[float, float], action: Action) -> Timer:
        """Every delay has jitter, so that replicas do not fall into step."""
        timer = Timer(action)
        due_s = time.monotonic() + random.uniform(*between_s)
        heapq.heappush(self._timers, (due_s, next(self._timer_numbers), timer))
        return timer

    def post(self, action: Action) -> None:
        """Has the main thread do something. The only method that another thread may call."""
        self._posted.put(action)
        os.eventfd_write(self._doorbell, 1)

    def run(self) -> None:
        while True:
            timeout_s = max(0.0, self._timers[0][0] - time.monotonic()) if self._timers else None
            ready = self.poller.poll(timeout_s)
            # Input comes before timers, so that our own lateness is not taken for others' silence.
            woke_s = time.monotonic()
            for descriptor, _ in ready or self.poller.poll(0):
                if handler := self._handlers.get(descriptor):
                    handler()
            while self._timers and self._timers[0][0] <= woke_s:
                if action := heapq.heappop(self._timers)[2].action:
                    action()
            streams, self.unflushed = self.unflushed, {}
            for stream in streams:
                stream.flush()

    def _run_posted(self) -> None:
        os.eventfd_read(self._doorbell)
        while not self._posted.empty():
            self._posted.get()()


class Worker:
    """A thread that does jobs in order, and hands each result to the main thread."""

    def __init__(self, reactor: Reactor, name: str) -> None:
        self._reactor = reactor
        self._jobs: queue.SimpleQueue[Action] = queue.SimpleQueue()
        threading.Thread(target=self._work, name=name, daemon=True).start()

    def submit(self, job: Callable[[], Result], then: Callable[[Result], None]) -> None:
        self._jobs.put(lambda: self._reactor.post(partial(then, job())))

    def _work(self) -> None:
        try:
            while True:
                self._jobs.get()()
        finally:
            # A replica that has lost a thread must not carry on as if it were whole.
            traceback.print_exc()
            os._exit(1)


class Stream:
    """A TCP connection that never blocks. `on_data` returns how many bytes it has used."""

    def __init__(
        self,
        reactor: Reactor,
        connection: socket.socket,
        on_data: Callable[[bytes], int],
        on_close: Action,
    ) -> None:
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.is_open = True
        self._reactor = reactor
        self._connection = connection
        self._on_data = on_data
        self._on_close = on_close
        self._unread = b""
        self._unsent = bytearray()
        self._is_blocked = False
        reactor.watch(connection.fileno(), self._on_ready)

    @property
    def backlog_bytes(self) -> int:
        return len(self._unsent)

    def write(self, data: bytes) -> None:
        self._unsent += data
        self._reactor.unflushed[self] = None

    def flush(self) -> None:
        if not self.is_open:
            return
        try:
            del self._unsent[: self._connection.send(self._unsent)]
        except BlockingIOError:
            pass
        except OSError:
            self._unsent.clear()  # the next read finds the connection closed
        if self._is_blocked != bool(self._unsent):
            self._is_blocked = not self._is_blocked
            wanted = select.EPOLLIN | (select.EPOLLOUT if self._is_blocked else 0)
            self._reactor.poller.modify(self._connection, wanted)

    def close(self) -> None:
        if self.is_open:
            self.is_open = False
            self._reactor.forget(self._connection.fileno())
            self._connection.close()
            self._on_close()

    def _on_ready(self) -> None:
        if self._is_blocked:
            self.flush()
        try:
            data = self._connection.recv(65536)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        if not data:
            self.close()
            return
        data = self._unread + data
        self._unread = data[self._on_data(data) :]
