"""Runs Debian's Open vSwitch in user space, with dummy ports that are Unix sockets."""

import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from struct import pack

from msgspec import Struct

from tests.fabric import messages as of

_SEARCH_PATH = os.environ["PATH"] + ":/usr/sbin"
_SCHEMA = "/usr/share/openvswitch/vswitch.ovsschema"
PATIENCE_S = 60
_MARKER = of.ethernet(0x88B5, b"that is all".ljust(46, b"\0"))


class Outcome(Struct):
    """All that one message made a switch send."""

    messages: list[bytes] = []
    frames: list[tuple[int, bytes]] = []


def is_installed() -> bool:
    return shutil.which("ovs-vswitchd", path=_SEARCH_PATH) is not None


class OpenVSwitch:
    def __init__(self, control: socket.socket, ports: dict[int, socket.socket]) -> None:
        self._control = control
        self._ports = ports

    def send(self, message: bytes) -> Outcome:
        """A marker follows to every port and to the controller, to show where the effects end."""
        everywhere = map(of.output, [*self._ports, of.CONTROLLER])
        self._control.sendall(message + of.packet_out(_MARKER, *everywhere))
        outcome = Outcome()
        while True:
            header = _read(self._control, 8)
            reply = header + _read(self._control, int.from_bytes(header[2:4]) - 8)
            if reply.endswith(_MARKER):
                break
            outcome.messages.append(reply)
        for number, port in self._ports.items():
            while (frame := _read(port, int.from_bytes(_read(port, 2)))) != _MARKER:
                outcome.frames.append((number, frame))
        return outcome


def in_words(messages: list[bytes]) -> list[str]:
    """Messages as `ovs-ofctl` prints them."""
    with tempfile.NamedTemporaryFile() as file:
        file.write(b"".join(messages))
        file.flush()
        command = ["ovs-ofctl", "ofp-parse", file.name]
        return subprocess.run(command, capture_output=True, check=True, text=True).stdout.split(
            "\n"
        )


@contextmanager
def running(port_numbers: tuple[int, ...]) -> Iterator[OpenVSwitch]:
    with ExitStack() as stack:
        # Not pytest's folder: the path of a Unix socket must be short.
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        places = ("OVS_RUNDIR", "OVS_LOGDIR", "OVS_DBDIR", "OVS_SYSCONFDIR")
        environment = {"PATH": _SEARCH_PATH, **dict.fromkeys(places, str(folder))}

        def run(command: str) -> None:
            subprocess.run(command.split(), env=environment, check=True, timeout=PATIENCE_S)

        def start(command: str) -> None:
            process = subprocess.Popen(command.split(), env=environment, stderr=subprocess.DEVNULL)
            stack.enter_context(process)
            stack.callback(process.kill)

        def connect(name: str) -> socket.socket:
            connection = stack.enter_context(socket.socket(socket.AF_UNIX))
            connection.settimeout(PATIENCE_S)
            connection.connect(str(folder / name))
            return connection

        run(f"ovsdb-tool create {folder}/conf.db {_SCHEMA}")
        start(f"ovsdb-server --remote=punix:{folder}/db.sock {folder}/conf.db")
        run("ovs-vsctl --retry --no-wait init -- set Open_vSwitch . other_config:vlan-limit=2")
        start("ovs-vswitchd --enable-dummy=override --disable-system --disable-system-route")
        bridge = "datapath-type=dummy fail-mode=secure protocols=OpenFlow13"
        run(f"ovs-vsctl add-br br0 -- set bridge br0 {bridge}")
        ports = {}
        for number in port_numbers:
            port = f"type=dummy ofport_request={number} options:pstream=punix:{folder}/p{number}"
            run(f"ovs-vsctl add-port br0 p{number} -- set interface p{number} {port}")
            ports[number] = connect(f"p{number}")
        run("ovs-vsctl set bridge br0 other_config:dp-desc=ready")  # by now it has accepted them
        control = connect("br0.mgmt")
        # A management connection hears of nothing until it asks for whole packets.
        control.sendall(of.HELLO + of.message(9, pack("!HH", 0, 0xFFFF)))
        switch = OpenVSwitch(control, ports)
        switch.send(of.BARRIER)
        yield switch


def _read(connection: socket.socket, size_bytes: int) -> bytes:
    data = b""
    while len(data) < size_bytes:
        piece = connection.recv(size_bytes - len(data))
        assert piece, "Open vSwitch closed the connection"
        data += piece
    return data
