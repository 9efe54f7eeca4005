"""Plots against the connections of NATS: those between the stores, and the nodes' logins."""

import json
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial

from chaos import network
from chaos.machine import Machine
from chaos.stage import TWO_LOST_S, Machines, Stage

_TURNS = 8
# Longer than the 3 s after which NATS gives up a silent route, or one that is half made.
_TURN_S = 4.5
_NOTICING_S = 10
_RESETTING_S = 15
_GREETINGS = (
    b'INFO {"server_id":"x","version":"2.15.1","max_payload":1048576,"auth_required":true}\r\n',
    b'INFO {"server_id":"x","version":"2.15.1","max_payload":1048576}\r\n-ERR',
    b"-ERR",
    b'INFO {"server_id":',
)
_AS_A_RESET = struct.pack("ii", 1, 0)


def pause_stores_in_turns(stage: Stage) -> None:
    """Two stores and the others are paused in turns, so that each wakes amid handshakes.

    Two are lost a moment after the last turn. The others need every route between them.
    """
    _pause_in_turns(stage, stage.paused)


def pause_nats_in_turns(stage: Stage) -> None:
    """The same for the stores' NATS servers alone, so that no launcher notices a pause."""
    _pause_in_turns(stage, partial(stage.partly_paused, part="nats"))


def _pause_in_turns(
    stage: Stage, paused: Callable[[Machines], AbstractContextManager[None]]
) -> None:
    stores = stage.shuffled_stores()
    frozen, awake = stores[:2], stores[2:]
    for _ in range(_TURNS):
        with paused(frozen):
            time.sleep(_TURN_S)
        frozen, awake = awake, frozen
    stage.wait(0.5, 0.5)
    _lose(stage, stage.rng.sample(stores, 2))


def deaden_a_ledger_route(stage: Stage) -> None:
    """The ledger's connections between two stores lead nowhere, and stay so while two others go.

    The first time, both are followers, and every store must call itself whole despite the cut. The
    second time one of them leads, so the last four must choose another leader.
    """
    _, one, other, *rest = stage.stores_led_by_the_leader()
    with _dead_ledger_route(stage, one, other):
        if stage.await_health():
            _lose(stage, rest[-2:])
    if stage.await_health():
        leader, peer, *rest = stage.stores_led_by_the_leader()
        with _dead_ledger_route(stage, leader, peer):
            stage.hold_a_spell("two-lost", [peer], TWO_LOST_S)
            _lose(stage, rest[-2:])


@contextmanager
def _dead_ledger_route(stage: Stage, one: Machine, other: Machine) -> Iterator[None]:
    flows = [(one.address, other.address), (other.address, one.address)]
    with network.cut(flows, stage.lab.store_port("ledger")):
        stage.note("dead-route", [one, other], "ledger")
        time.sleep(_NOTICING_S)
        yield


def deaden_a_bus_route(stage: Stage) -> None:
    """The bus's route between two stores leads nowhere, and all nodes are driven to those two."""
    lab, (leader, holder, peer, *rest) = stage.lab, stage.stores_led_by_the_leader()
    with _dead_route(stage, holder, peer):
        if not stage.await_health():
            return
        callers = lab.coordinators + lab.workers
        flows = [(each.address, store.address) for each in callers for store in (leader, *rest)]
        with network.cut(flows, lab.store_port("client")):
            time.sleep(_NOTICING_S)
        stage.await_health()


def reset_logins(stage: Stage) -> None:
    """Every node restarts, and at two stores' addresses it gets a greeting and then a reset."""
    lab, stores = stage.lab, stage.rng.sample(stage.stores, 2)
    port, is_over = lab.store_port("client"), threading.Event()
    with stage.killed(stores), ThreadPoolExecutor() as pool:
        stage.wait(1, 1)
        listeners = [network.listen_in(each.namespace, each.address, port) for each in stores]
        resets = [pool.submit(_greet_and_reset, stage, each, is_over) for each in listeners]
        with stage.killed(lab.coordinators + lab.workers):
            stage.wait(0, 0.5)
        time.sleep(_RESETTING_S)
        is_over.set()
        stage.note("reset-logins", stores, f"{sum(each.result() for each in resets)} of them")


def _greet_and_reset(stage: Stage, listener: socket.socket, is_over: threading.Event) -> int:
    """The caller is paused meanwhile, so that it finds the greeting and the reset at once."""
    callers, count = {each.address: each for each in stage.lab.machines}, 0
    listener.settimeout(0.2)
    with listener:
        while not is_over.is_set():
            with suppress(OSError):
                connection, (address, _) = listener.accept()
                callers[address].pause()
                try:
                    with connection:
                        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _AS_A_RESET)
                        connection.sendall(_GREETINGS[count % len(_GREETINGS)])
                        time.sleep(0.02)
                finally:
                    callers[address].resume()
                count += 1
    return count


def _lose(stage: Stage, stores: list[Machine]) -> None:
    with stage.killed(stores):
        stage.hold_a_spell("two-lost", stores, TWO_LOST_S)


@contextmanager
def _dead_route(stage: Stage, holder: Machine, peer: Machine) -> Iterator[None]:
    """The holder's NATS server takes a connection that leads nowhere for its route to the peer.

    A race after a pause leaves NATS in that state now and then. This brings it about every time.
    """
    port, password = (
        stage.lab.store_port("route"),
        stage.lab.settings("store")["access"]["password"],
    )
    with stage.lab.connect(peer.address, port) as line, line.makefile("rb") as greeting:
        info = json.loads(greeting.readline().removeprefix(b"INFO "))
    login = {"verbose": False, "name": info["server_id"], "cluster": info["cluster"]}
    login |= {"user": info["cluster"], "pass": password}

    def swallow(route: socket.socket) -> None:
        with suppress(OSError):
            while route.recv(2**16):
                route.sendall(b"PONG\r\n")

    with ThreadPoolExecutor() as pool, ExitStack() as opened:
        with stage.partly_paused([peer], "nats"):
            time.sleep(_TURN_S + 1)
            route = opened.enter_context(stage.lab.connect(holder.address, port, timeout_s=30))
            route.sendall(f"CONNECT {json.dumps(login)}\r\nINFO {json.dumps(info)}\r\n".encode())
            pool.submit(swallow, route)
            time.sleep(0.5)
        stage.note("dead-route", [holder, peer], "bus")
        time.sleep(_NOTICING_S)
        yield
        with suppress(OSError):
            route.shutdown(socket.SHUT_RDWR)
