"""Passes the replicas' heartbeats on while Winnow's one thread is checking the invariants.

A check can take seconds on a network of many hosts, and a user's own invariant can take any time.
If the heartbeats stopped for that long, the replicas would hold an election that no input caused.
So a second thread stands in. It does nothing but during a check. A check reads only the emulated
network, which a message between replicas never changes, so the two threads need no other lock.
"""

import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from winnow.testbed.system.poller import Poller

_IDLE_S, _ON_DUTY_S = 0.03, 0.005  # how often the thread wakes
# The thread gives up Python's lock at every read and write, and must get it back sooner than usual.
_SWITCH_INTERVAL_S = 0.0002


class StandIn:
    def __init__(self, poller: Poller) -> None:
        self._poller = poller
        self._lock = threading.Lock()
        self._is_on_duty = False
        self._error: BaseException | None = None
        self._is_closed = threading.Event()
        self._thread: threading.Thread | None = None

    @contextmanager
    def on_duty(self) -> Iterator[None]:
        """The caller must touch nothing but the emulated network until this has ended."""
        if self._thread is None:
            self._thread = threading.Thread(target=self._serve, name="stand-in", daemon=True)
            self._thread.start()
        usual_s = sys.getswitchinterval()
        sys.setswitchinterval(_SWITCH_INTERVAL_S)
        began_s, self._is_on_duty = self._poller.real_s, True
        try:
            yield
        finally:
            self._is_on_duty = False
            sys.setswitchinterval(usual_s)
            with self._lock:  # waits for the round that may be under way
                self._poller.note_check(self._poller.real_s - began_s)
        if self._error:
            raise self._error

    def _serve(self) -> None:
        try:
            while not self._is_closed.wait(_ON_DUTY_S if self._is_on_duty else _IDLE_S):
                with self._lock:
                    if self._is_on_duty:
                        self._poller.keep_up()
        except BaseException as error:
            self._error = error

    def close(self) -> None:
        self._is_closed.set()
        if self._thread:
            self._thread.join()
