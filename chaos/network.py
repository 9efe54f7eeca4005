"""A network namespace for each machine, joined by a router that can lose packets silently.

The router is the namespace in which the check itself runs, so clients reach every machine, also
one that is cut off from all the others.
"""

import ctypes
import itertools
import socket
import subprocess
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

# In a namespace of our own, so it clashes with nothing.
_PREFIX = "10.201"

Flow = tuple[str, str]  # from one address to another

_cut_numbers = itertools.count(1)


def address_of(number: int) -> str:
    return f"{_PREFIX}.{number}.2"


def gateway_of(number: int) -> str:
    """The router's end of that machine's cable. Every machine reaches it, whatever is cut."""
    return f"{_PREFIX}.{number}.1"


def build_router() -> None:
    _ip(["link set lo up"])
    settings = Path("/proc/sys/net/ipv4")
    (settings / "ip_forward").write_text("1")
    # The reverse-path filter would turn a one-way cut into a two-way one.
    (settings / "conf/all/rp_filter").write_text("0")
    (settings / "conf/default/rp_filter").write_text("0")


def plug_in(number: int, namespace: Path) -> tuple[str, ...]:
    """Makes a machine's namespace. Gives the prefix that runs a command in it."""
    inside = new_namespace(namespace)
    cable, gateway = f"cable{number}", gateway_of(number)
    _ip(
        [
            f"link add name {cable} type veth peer name eth0 netns {namespace}",
            f"address add {gateway}/24 dev {cable}",
            f"link set dev {cable} up",
        ]
    )
    _take_address(address_of(number), inside)
    return inside


def new_namespace(namespace: Path) -> tuple[str, ...]:
    namespace.touch()
    subprocess.run(["unshare", f"--net={namespace}", "true"], check=True)
    return _inside(namespace)


def lend_address(address: str, namespace: Path) -> None:
    """Lets a node open its ports in a namespace that has no cable yet."""
    _ip(["link set lo up", f"address add {address}/32 dev lo"], _inside(namespace))


def move_cable(address: str, old_namespace: Path, new_namespace: Path) -> None:
    """Moves a machine's network interface to another namespace.

    The sockets of the old namespace stay open, and are not told of anything that follows.
    """
    _ip([f"link set eth0 netns {new_namespace}"], _inside(old_namespace))
    _take_address(address, _inside(new_namespace))


def listen_in(namespace: Path, address: str, port: int) -> socket.socket:
    """Opens a port on a machine, for this process to answer at in its node's place."""

    def listen() -> socket.socket:
        with namespace.open("rb") as handle:
            if ctypes.CDLL(None).setns(handle.fileno(), 0):
                raise OSError(f"cannot enter {namespace}")
        return socket.create_server((address, port))

    # Only the thread that enters the namespace is in it, and the socket stays there.
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(listen).result()


def _inside(namespace: Path) -> tuple[str, ...]:
    return ("nsenter", f"--net={namespace}")


def _take_address(address: str, inside: tuple[str, ...]) -> None:
    gateway = f"{address.rpartition('.')[0]}.1"
    _ip(
        [
            "link set lo up",
            f"address add {address}/24 dev eth0",
            "link set dev eth0 up",
            f"route add default via {gateway}",
        ],
        inside,
    )


@contextmanager
def cut(flows: Iterable[Flow], port: int | None = None) -> Iterator[None]:
    """Silently drops the packets of these flows until the block ends. Cuts may overlap.

    With `port`, only TCP packets to that port are dropped.
    """
    only = f"ipproto tcp dport {port}" if port else ""
    number = next(_cut_numbers)
    rules = [f"from {source} to {dest} {only} blackhole pref {number}" for source, dest in flows]
    _ip(f"rule add {rule}" for rule in rules)
    yield
    _ip(f"rule del {rule}" for rule in rules)


@contextmanager
def losing_large_packets(address: str, namespace: Path) -> Iterator[None]:
    """Silently drops the full-sized packets that a machine sends, as a misconfigured port does."""
    cable = f"cable{address.split('.')[2]}"
    # Otherwise the kernel hands on many segments as one packet, whose size nobody checks.
    _ip(["link set eth0 gso_max_segs 1"], _inside(namespace))
    _ip([f"link set {cable} mtu 1400"])
    yield
    _ip([f"link set {cable} mtu 1500"])
    _ip(["link set eth0 gso_max_segs 65535"], _inside(namespace))


def _ip(commands: Iterable[str], inside: tuple[str, ...] = ()) -> None:
    script = "".join(f"{command}\n" for command in commands)
    subprocess.run([*inside, "ip", "-batch", "-"], input=script, text=True, check=True)
