"""The least that counts as a controller: it greets the switches, and answers their echoes.

A worker runs this file as a program, to learn whether any controller can run there (control.py).
It imports nothing of Winnow's.
"""

import selectors
import socket
import struct
import sys

_HEADER = struct.Struct("!BBHI")
_HELLO, _ECHO_REQUEST, _ECHO_REPLY, _FEATURES_REQUEST = 0, 2, 3, 5


def _message(kind: int, xid: int = 0, body: bytes = b"") -> bytes:
    return _HEADER.pack(4, kind, _HEADER.size + len(body), xid) + body


def _answer(switch: socket.socket) -> None:
    _, kind, length, xid = _HEADER.unpack(switch.recv(_HEADER.size, socket.MSG_WAITALL))
    body = switch.recv(length - _HEADER.size, socket.MSG_WAITALL)
    if kind == _HELLO:
        switch.sendall(_message(_HELLO) + _message(_FEATURES_REQUEST))
    elif kind == _ECHO_REQUEST:
        switch.sendall(_message(_ECHO_REPLY, xid, body))


def main() -> None:
    listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
    selector = selectors.DefaultSelector()
    selector.register(listener, selectors.EVENT_READ, listener)
    while True:
        for key, _ in selector.select():
            if key.data is listener:
                switch = listener.accept()[0]
                selector.register(switch, selectors.EVENT_READ, switch)
                continue
            try:
                _answer(key.data)
            except (OSError, struct.error):  # the switch has hung up
                selector.unregister(key.data)
                key.data.close()


if __name__ == "__main__":
    main()
