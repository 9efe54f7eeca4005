"""The private network of each process of a run.

A process has a namespace to itself, its *inside*. Nobody else listens there but Winnow, so whatever
reaches Winnow there was sent by that process, and a fault can name it.

If the target uses its machines' addresses, the process also gets an `eth0`, whose other end is in a
second namespace, its *outside*. There Winnow has the address of every other machine:

    inside of replica 1's process               its outside
    lo    127.0.0.1
    eth0  10.199.0.2  ─────────────────────     10.199.0.1, 10.199.0.3, ...

So the process can listen on 0.0.0.0:179, while Winnow listens for replica 0 on 10.199.0.1:179. No
packet goes from one process's network to another's. Only Winnow's proxy joins them.

A machine's other commands, such as those of inputs and invariants, share one more such network.
"""

import os
import socket
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import NamedTuple

from winnow.testbed.system import netlink
from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.system.namespaces import BIND, Entrance, Namespaces, testbed_failure
from winnow.testbed.system.stacks import PrivateStack
from winnow.trace.errors import BadInputError
from winnow.trace.targets.layout import SUBNET, Layout

_CABLE_INDEX, _CABLE_NAME = 1000, "eth0"  # some kernels put tunnels at the first indexes
_SUBNET_BITS = 24
_HOSTS = Path("/etc/hosts")


class ProcessNetwork(NamedTuple):
    inside: PrivateStack
    outside: PrivateStack | None
    entrance: Entrance

    @property
    def stacks(self) -> Iterator[PrivateStack]:
        return filter(None, (self.inside, self.outside))


class Networks(ExitStack):
    """Makes the networks of one run. Closing it closes them."""

    def __init__(self, namespaces: Namespaces, layout: Layout, folder: Path) -> None:
        super().__init__()
        self._namespaces, self._layout = namespaces, layout
        self._write_hosts(folder / "hosts")

    def make(self, process: ProcessId) -> ProcessNetwork:
        spec, machine = self._layout.processes.get(process.name), process.machine
        is_admin = bool(spec and spec.net_admin)
        try:
            inside = self.enter_context(closing(PrivateStack(self._namespaces, is_admin)))
            # Winnow's own calls in there, such as the switches', must not take one as their source.
            self._namespaces.reserve_ports(inside.number, self._layout.fixed_ports)
            # Without a route, multicast would fail and leave no sign (see channels/uncarried.py).
            with inside.make_special(socket.AF_NETLINK, socket.NETLINK_ROUTE) as kernel:
                netlink.add_route(kernel, netlink.LOOPBACK_INDEX, "224.0.0.0", 3, is_own=False)
            outside, host_name = None, ""
            if self._layout.uses_addresses:
                outside = self.enter_context(closing(PrivateStack(self._namespaces)))
                _join(inside, outside, self._layout.ip_of(machine))
                host_name = self._layout.name_of(machine)
            for name, value in spec.sysctls.items() if spec else ():
                self._set(inside, name, value)
        except OSError as error:
            raise testbed_failure(f"a process's network cannot be made: {error}") from error
        entrance = self._namespaces.entrance(inside.number, host_name, is_admin)
        return ProcessNetwork(inside, outside, entrance)

    def _set(self, stack: PrivateStack, name: str, value: str) -> None:
        path = name.removeprefix("net.").replace(".", "/")
        with suppress(OSError):
            self._namespaces.change_settings(stack.number, {path: value})
            if self._namespaces.read_setting(stack.number, path).split() == value.split():
                return
        raise BadInputError(f'a process cannot have the sysctl {name} = "{value}" (remove it)')

    def _write_hosts(self, file: Path) -> None:
        """Gives the run an /etc/hosts of its own. No name server is in reach, and the real
        machine's name must lead to an address that the process has.
        """
        layout = self._layout
        lines = [f"127.0.0.1 localhost {socket.gethostname()}"]
        if layout.uses_addresses:
            lines += [
                f"{layout.ip_of(it)} {layout.name_of(it)}" for it in range(len(layout.groups))
            ]
        try:
            if _HOSTS.exists() or layout.uses_addresses:
                own = _HOSTS.read_text(errors="replace").splitlines()
                lines += [line for line in own if line.lstrip().startswith("127.")]
                file.write_text("\n".join([*lines, ""]))
                file.chmod(0o644)
                self._namespaces.mount(file, _HOSTS, flags=BIND)
        except OSError as error:
            raise testbed_failure(f"the run cannot have its own {_HOSTS}: {error}") from error


def _join(inside: PrivateStack, outside: PrivateStack, own_ip: str) -> None:
    outside.far_stack = inside
    with ExitStack() as closing_all:
        near, far = (
            closing_all.enter_context(each.make_special(socket.AF_NETLINK, socket.NETLINK_ROUTE))
            for each in (inside, outside)
        )
        closing_all.callback(os.close, far_namespace := os.open(outside.file, os.O_RDONLY))
        netlink.add_cable(near, _CABLE_INDEX, _CABLE_NAME, far_namespace)
        netlink.add_address(near, _CABLE_INDEX, own_ip, _SUBNET_BITS)
        netlink.add_address(far, _CABLE_INDEX, f"{SUBNET}.254", 32)
        netlink.bring_up(far, _CABLE_INDEX)
        netlink.bring_up(near, _CABLE_INDEX)
        netlink.await_carrier(far, _CABLE_INDEX)
        netlink.await_carrier(near, _CABLE_INDEX)
        netlink.add_route(far, netlink.LOOPBACK_INDEX, f"{SUBNET}.0", _SUBNET_BITS, is_own=True)
        netlink.add_route(far, _CABLE_INDEX, own_ip, 32, is_own=False)
