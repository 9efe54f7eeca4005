"""Long iterations, with a clock that the test moves."""

import socket
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing

import pytest

from winnow.testbed.system.poller import Poller, Stalls, Wire


class Bench:
    """A relay between two replicas, beside switches whose messages take time to handle."""

    def __init__(self, resources: ExitStack) -> None:
        self.now_s = 0.0
        self._resources = resources
        self.poller: Poller
        self.heard_at_s: list[float] = []

    def start(self) -> None:
        self.poller = self._resources.enter_context(closing(Poller()))
        onward, self._follower = self._wire(lambda _: None, is_urgent=True)
        _, self._leader = self._wire(onward.write, is_urgent=True)

    def _wire(
        self, on_data: Callable[[bytes], None], *, is_urgent: bool = False
    ) -> tuple[Wire, socket.socket]:
        with socket.create_server(("127.0.0.1", 0)) as server:
            far = self._resources.enter_context(socket.create_connection(server.getsockname()))
            near, _ = server.accept()
        far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        near.setblocking(False)
        far.setblocking(False)
        wire = Wire(self.poller, near, on_data, lambda: None, is_urgent=is_urgent)
        self._resources.callback(wire.close)
        return wire, far

    def run_once(self, switches: int, each_s: float) -> None:
        for _ in range(switches):
            _, far = self._wire(lambda _: self._work(each_s))
            far.send(b"report")
        self.poller.serve(self.poller.wait(1))
        self.poller.flush()
        self.poller.wait(0)

    def _work(self, seconds: float) -> None:
        try:
            self._follower.recv(4096)
        except BlockingIOError:
            pass
        else:
            self.heard_at_s.append(self.now_s)
        self._leader.send(b"heartbeat")
        self.now_s += seconds


@pytest.fixture
def bench(monkeypatch: pytest.MonkeyPatch) -> Iterator[Bench]:
    with ExitStack() as resources, monkeypatch.context() as patch:
        made = Bench(resources)
        patch.setattr(time, "monotonic", lambda: made.now_s)
        made.start()
        yield made


def test_heartbeats_pass_in_the_middle_of_a_long_iteration(bench: Bench) -> None:
    bench.run_once(switches=100, each_s=0.01)
    assert len(bench.heard_at_s) >= 10
    assert bench.poller.stalls == pytest.approx((1.0, 0.0, 0.0))


def test_a_pause_that_even_heartbeats_sat_out_is_a_freeze(bench: Bench) -> None:
    bench.run_once(switches=1, each_s=0.3)
    assert bench.poller.stalls == pytest.approx((0.3, 0.3, 0.0))


def test_a_short_iteration_keeps_its_order_and_is_no_stall(bench: Bench) -> None:
    bench.run_once(switches=10, each_s=0.001)
    assert (bench.heard_at_s, bench.poller.stalls) == ([], Stalls())
