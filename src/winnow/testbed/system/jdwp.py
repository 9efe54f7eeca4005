"""Passes a Java debugger's connection on to a JVM, and sees when it has suspended that.

The JVM's port lies in its process's own network. And a JVM at a breakpoint looks asleep, so only
the packets of the Java Debug Wire Protocol show that its fellows' clocks should wait.
"""

import socket
from collections.abc import Iterator
from contextlib import suppress

from winnow.testbed.system.dialing import Dial
from winnow.testbed.system.poller import Poller, Wire
from winnow.testbed.system.ports import LOOPBACK

_HANDSHAKE_BYTES, _HEAD_BYTES = len("JDWP-Handshake"), 11
# The flags of a command, its set and its number.
_EVENT, _SUSPENDS, _RESUMES = b"\0\x40\x64", (b"\0\1\x08", b"\0\x0b\2"), (b"\0\1\x09", b"\0\x0b\3")


def jvm_options(port: int) -> str:
    return (
        f"-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address={LOOPBACK}:{port}"
    )


class _Packets:
    def __init__(self) -> None:
        self._unread, self._skipped_bytes = b"", _HANDSHAKE_BYTES

    def ended_by(self, data: bytes) -> Iterator[bytes]:
        skipped_bytes = min(self._skipped_bytes, len(data))
        self._skipped_bytes -= skipped_bytes
        self._unread += data[skipped_bytes:]
        while len(self._unread) >= (length := max(int.from_bytes(self._unread[:4]), _HEAD_BYTES)):
            packet, self._unread = self._unread[:length], self._unread[length:]
            yield packet


class JavaDebugPort:
    def __init__(self, poller: Poller, jvm: Dial) -> None:
        self._poller, self._jvm = poller, jvm
        self._listener = socket.create_server((LOOPBACK, 0))
        self.port: int = self._listener.getsockname()[1]
        self.suspensions = 0
        self._wires: list[Wire] = []
        poller.watch(self._listener.fileno(), self._accept)

    def _accept(self) -> None:
        with suppress(OSError):
            debugger, _ = self._listener.accept()
            jvm = None if self._wires else self._jvm.attempt(self._poller.now_s)
            if jvm is None:
                debugger.close()
                return
            debugger.setblocking(False)
            self._packets = _Packets(), _Packets()
            self._wires = [
                Wire(self._poller, debugger, lambda data: self._pass(0, data), self._hang_up),
                Wire(self._poller, jvm, lambda data: self._pass(1, data), self._hang_up),
            ]

    def _pass(self, side: int, data: bytes) -> None:
        self._wires[1 - side].write(data)
        for packet in self._packets[side].ended_by(data):
            command = packet[8:_HEAD_BYTES]
            if command in _SUSPENDS or (command == _EVENT and any(packet[_HEAD_BYTES:][:1])):
                self.suspensions += 1
            elif command in _RESUMES:
                self.suspensions = max(self.suspensions - 1, 0)

    def _hang_up(self) -> None:
        for wire in self._wires:
            wire.close()
        self._wires, self.suspensions = [], 0

    def close(self) -> None:
        self._hang_up()
        self._poller.forget(self._listener.fileno())
        self._listener.close()
