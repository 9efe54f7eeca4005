"""Long iterations, with a clock that the test moves, and writes to many sockets."""

import multiprocessing
import os
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress

import pytest

from winnow.testbed.system import sending
from winnow.testbed.system.poller import Poller, Stalls, Wire, reset_on_close


class Bench:
    """A relay between two replicas, beside switches whose messages take time to handle."""

    def __init__(self, resources: ExitStack) -> None:
        self.now_s = 0.0
        self._resources = resources
        self.poller: Poller
        self.heard_at_s: list[float] = []

    def start(self) -> None:
        self.poller = self._resources.enter_context(closing(Poller()))
        onward, self._follower = self.wire(lambda _: None, is_urgent=True)
        _, self._leader = self.wire(onward.write, is_urgent=True)

    def wire(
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
            _, far = self.wire(lambda _: self._work(each_s))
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


_MANY = sending.MOST_AT_ONCE + 20


@pytest.fixture(params=["in one call", "on a system that lacks that call"])
def crowd(
    request: pytest.FixtureRequest, bench: Bench, monkeypatch: pytest.MonkeyPatch
) -> list[tuple[Wire, socket.socket]]:
    if request.param != "in one call":
        monkeypatch.setattr(sending, "_own_queue", lambda: None)
    return [bench.wire(lambda _: None) for _ in range(_MANY)]


def test_each_of_many_sockets_gets_its_own_bytes_once(
    bench: Bench, crowd: list[tuple[Wire, socket.socket]]
) -> None:
    contents = [b"%d;" % number * (number + 1) for number in range(_MANY)]
    for (wire, _), content in zip(crowd, contents, strict=True):
        wire.write(content)
    bench.poller.flush()
    assert [far.recv(4096) for _, far in crowd] == contents
    assert [(wire.sent_bytes, wire.has_unsent) for wire, _ in crowd] == [
        (len(content), False) for content in contents
    ]


def test_a_reset_socket_among_many_is_known_as_aborted_and_harms_no_other(
    bench: Bench, crowd: list[tuple[Wire, socket.socket]]
) -> None:
    for wire, _ in crowd:
        wire.write(b"report")
    (broken, far), (closed, _) = crowd.pop(5), crowd.pop(5)
    reset_on_close(far)
    far.close()
    closed.close()
    bench.poller.flush()
    assert (broken.was_aborted, broken.has_unsent, broken.sent_bytes) == (True, False, 0)
    assert {far.recv(4096) for _, far in crowd} == {b"report"}


def test_a_full_socket_among_many_gets_all_its_bytes_in_order(
    bench: Bench, crowd: list[tuple[Wire, socket.socket]]
) -> None:
    (full, far), written, received = crowd[3], b"", b""
    while not full.has_unsent:
        for wire, _ in crowd[:20]:
            wire.write(b"")
        full.write(piece := os.urandom(60_000))
        written += piece
        bench.poller.flush()
    while len(received) < len(written):
        with suppress(BlockingIOError):
            received += far.recv(1 << 20)
        bench.poller.serve(bench.poller.wait(0))
        bench.poller.flush()
    assert received == written


def test_many_sockets_are_written_without_a_call_for_each(
    bench: Bench, monkeypatch: pytest.MonkeyPatch
) -> None:
    if not sending._own_queue():
        pytest.skip("this system refuses io_submit")
    crowd = [bench.wire(lambda _: None) for _ in range(_MANY)]
    for wire, _ in crowd:
        wire.write(b"report")
    monkeypatch.setattr(Wire, "flush", lambda _: pytest.fail("one was written by itself"))
    bench.poller.flush()
    assert {far.recv(4096) for _, far in crowd} == {b"report"}


def test_a_forked_child_writes_to_many_sockets_too(
    bench: Bench, crowd: list[tuple[Wire, socket.socket]]
) -> None:
    def write_to_all() -> None:
        for wire, _ in crowd:
            wire.write(b"x")
        bench.poller.flush()

    write_to_all()
    child = multiprocessing.get_context("fork").Process(target=write_to_all)
    child.start()
    child.join()
    assert {far.recv(4096) for _, far in crowd} == {b"xx"}
