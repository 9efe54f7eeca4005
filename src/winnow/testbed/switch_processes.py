"""Gives each switch a process of its own, for those who ask for it.

The sockets stay with Winnow, which must see every message in one order, so each call on a switch
becomes a round trip to its process. journal/switch-processes.md has what that costs.
"""

import os
from contextlib import ExitStack, suppress
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from typing import Any, NoReturn, cast

from winnow.fabric.network import Network
from winnow.fabric.switches.switch import Switch, SwitchLike
from winnow.testbed.options import Options
from winnow.trace.targets.target import Switches, Target
from winnow.trace.topologies.topology import Topology


def make_network(
    target: Target, topology: Topology, options: Options, resources: ExitStack
) -> Network:
    if options.switch_processes == "shared":
        return Network(topology, target.replicas, target.switches)

    def make_switch(number: int, ports: dict[int, bool], limits: Switches) -> SwitchLike:
        remote = _RemoteSwitch(Switch(number, ports, limits))
        resources.callback(remote.end)
        return cast(SwitchLike, remote)

    return Network(topology, target.replicas, target.switches, make_switch)


class _RemoteSwitch:
    """Has every method of the switch that it stands for."""

    def __init__(self, switch: Switch) -> None:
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


def _serve(switch: Switch, pipe: Connection) -> NoReturn:
    """Ends when Winnow's end of the pipe closes, so it holds no other descriptor open."""
    try:
        os.closerange(3, pipe.fileno())
        os.closerange(pipe.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        with suppress(EOFError, OSError, KeyboardInterrupt):
            while True:
                method, arguments = pipe.recv()
                pipe.send(getattr(switch, method)(*arguments))
    finally:
        os._exit(0)
