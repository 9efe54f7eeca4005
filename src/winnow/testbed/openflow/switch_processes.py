"""Runs each emulated switch in a process of its own, for `--switch-processes each`.

The sockets stay in Winnow's process, which must see all messages in one order. So each call to a
switch becomes a round trip to its process. journal/switch-processes.md has what that costs.
"""

import os
from collections.abc import Callable
from contextlib import ExitStack
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from typing import Any, NoReturn, cast

from winnow.fabric.by_protocol import switch_maker
from winnow.fabric.device import Device
from winnow.fabric.network import Network
from winnow.testbed.options import Options
from winnow.trace.errors import BadInputError
from winnow.trace.targets.target import Switches, Target
from winnow.trace.topologies.topology import Topology


def make_network(
    target: Target,
    topology: Topology,
    options: Options,
    resources: ExitStack,
    time_of_day_ns: Callable[[], int],
) -> Network:
    make_local = switch_maker(target, time_of_day_ns)
    if target.gnmi and topology.subnets:
        raise BadInputError("gNMI devices have no gateways (use a topology without subnets)")
    if options.switch_processes == "shared":
        return Network(topology, target.replicas, target.switches, make_local)
    if target.grpc:
        raise BadInputError("gRPC's switches share one process (leave --switch-processes out)")

    def make_switch(number: int, ports: dict[int, bool], limits: Switches) -> Device:
        remote = _RemoteSwitch(make_local(number, ports, limits))
        resources.callback(remote.end)
        return cast(Device, remote)

    return Network(topology, target.replicas, target.switches, make_switch)


class _RemoteSwitch:
    """Stands in for a switch that runs in a child process, and passes each method call on to it."""

    def __init__(self, switch: Device) -> None:
        self._pipe, far_end = Pipe()
        self._pid = os.fork()
        if self._pid == 0:
            _serve(switch, far_end)
        far_end.close()

    def __getattr__(self, method: str) -> Any:
        def call(*arguments: object) -> object:
            self._pipe.send((method, arguments))
            return self._pipe.recv()

        return call

    def end(self) -> None:
        self._pipe.close()
        os.waitpid(self._pid, 0)


def _serve(switch: Device, pipe: Connection) -> NoReturn:
    """Answers calls in the child process until Winnow closes the pipe. It first closes all other
    descriptors, so that it does not keep the pipes of other switches open.
    """
    try:
        os.closerange(3, pipe.fileno())
        os.closerange(pipe.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        while True:
            method, arguments = pipe.recv()
            pipe.send(getattr(switch, method)(*arguments))
    finally:
        os._exit(0)  # whatever ended the loop, the child must not return into its parent's code
