"""A controller that crashes once each of some ports has been down, and does nothing else.

Its replays are cheap and their true cause is beyond doubt. It also notes each of its starts, which
shows how many replays there were without taking a worker's word for it.
"""

import os
import select
import socket
import struct
import sys

HEADER = struct.Struct("!BBHI")
HELLO, ECHO_REQUEST, ECHO_REPLY, FEATURES_REQUEST, FEATURES_REPLY = 0, 2, 3, 5, 6
PORT_STATUS = 12
LINK_DOWN = 1


def message(kind: int, xid: int = 0, body: bytes = b"") -> bytes:
    return HEADER.pack(4, kind, HEADER.size + len(body), xid) + body


class Channel:
    def __init__(self, connection: socket.socket, fallen: set[str]) -> None:
        self._connection = connection
        self._fallen = fallen
        self._unread = b""
        self._switch = 0

    def read(self) -> bool:
        """False once the switch has hung up."""
        try:
            data = self._connection.recv(65536)
            self._unread += data
            while len(self._unread) >= HEADER.size:
                _, kind, length, xid = HEADER.unpack_from(self._unread)
                if length > len(self._unread):
                    break
                self._handle(kind, xid, self._unread[HEADER.size : length])
                self._unread = self._unread[length:]
        except OSError:
            return False
        return bool(data)

    def _handle(self, kind: int, xid: int, body: bytes) -> None:
        if kind == HELLO:
            self._connection.sendall(message(HELLO) + message(FEATURES_REQUEST))
        elif kind == ECHO_REQUEST:
            self._connection.sendall(message(ECHO_REPLY, xid, body))
        elif kind == FEATURES_REPLY:
            self._switch = int.from_bytes(body[:8])
        elif kind == PORT_STATUS and int.from_bytes(body[44:48]) & LINK_DOWN:
            self._fallen.add(f"{self._switch}:{int.from_bytes(body[8:12])}")


def note_start(path: str, label: str) -> None:
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    except OSError:
        return  # nobody is counting, or the sandbox hides the file
    os.write(descriptor, f"{label}\n".encode())
    os.close(descriptor)


def main() -> None:
    listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
    note_start(os.environ.get("STARTS", ""), os.environ.get("LABEL", ""))
    wires = set(os.environ["WIRES"].split(","))
    is_armed = os.urandom(1)[0] < 256 * float(os.environ["CHANCE"])
    # Only the sandbox of a worker that is meant to be sick shows this file.
    is_sick = os.access(f"{os.environ.get('STARTS')}.sick", os.F_OK)
    fallen: set[str] = set()
    channels: dict[socket.socket, Channel] = {}
    while True:
        for ready in select.select([listener, *channels], [], [])[0]:
            if ready is listener:
                connection, _ = listener.accept()
                channels[connection] = Channel(connection, fallen)
            elif not channels[ready].read() or is_sick:
                del channels[ready]
                ready.close()
        if is_armed and wires <= fallen:
            raise RuntimeError("every wire is tripped")


if __name__ == "__main__":
    main()
