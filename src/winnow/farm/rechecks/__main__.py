"""The process that makes a night's checks for its coordinator (nights/checker.py)."""

import os
import sys
import threading

from winnow.farm.client import Client
from winnow.farm.rechecks.known_bugs import make_checks


def _exit_with_the_coordinator() -> None:
    while os.read(sys.stdin.fileno(), 1):
        pass
    os._exit(0)


if __name__ == "__main__":
    night, unix_socket = sys.argv[1:]
    client = Client(["http://coordinator"], sys.stdin.readline().strip(), unix_socket=unix_socket)
    threading.Thread(target=_exit_with_the_coordinator, daemon=True).start()
    make_checks(client, night)
