"""Counts aloud to each of its fellows, one number a line, and says what it hears. Run as a program.

It listens on the very address that the others are given. With ONCE, it makes a new connection for
each number and hangs up at once. With HANG_UP, it hangs up on a fellow after one number. With TLS,
both ends check each other's certificates.
"""

import os
import socket
import ssl
import sys
import threading
import time
from contextlib import suppress
from itertools import count

me = int(sys.argv[1])
addresses = [("127.0.0.1", int(each.split(":")[1])) for each in sys.argv[2].split(",")]
keys = os.environ.get("TLS", "").split()


def secured(connection: socket.socket, is_server: bool) -> socket.socket:
    if not keys:
        return connection
    purpose = ssl.Purpose.CLIENT_AUTH if is_server else ssl.Purpose.SERVER_AUTH
    context = ssl.create_default_context(purpose, cafile=keys[0])
    context.load_cert_chain(*keys[1:])
    context.verify_mode = ssl.CERT_REQUIRED
    return context.wrap_socket(
        connection, is_server, server_hostname=None if is_server else "127.0.0.1"
    )


def say(text: str) -> None:
    os.write(1, f"{text}\n".encode())


def listen_to(connection: socket.socket) -> None:
    last = None
    with suppress(OSError), secured(connection, is_server=True).makefile() as lines:
        for line in lines:
            sender, number = map(int, line.split())
            if last is not None and number != last + 1:
                say(f"gap from {sender}")
            say(f"heard {sender} say {number}")
            last = number
            if "HANG_UP" in os.environ:
                return


def count_to(address: tuple[str, int]) -> None:
    numbers = count()
    while True:
        with suppress(OSError), secured(socket.create_connection(address), False) as connection:
            for number in numbers:
                connection.sendall(b"%d %d\n" % (me, number))
                if "ONCE" in os.environ:
                    break
                time.sleep(0.02)
        # A connection and a thread for each number would otherwise leave a slow machine no rest.
        time.sleep(0.08 if "ONCE" in os.environ else 0.02)


def main() -> None:
    server = socket.create_server(("127.0.0.1", int(os.environ.get("PORT", addresses[me][1]))))
    say(f"peers are {sys.argv[2]}")
    for address in addresses[:me] + addresses[me + 1 :]:
        threading.Thread(target=count_to, args=(address,)).start()
    while True:
        threading.Thread(target=listen_to, args=(server.accept()[0],)).start()


if __name__ == "__main__":
    main()
