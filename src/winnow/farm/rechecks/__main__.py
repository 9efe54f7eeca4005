"""The process that makes a night's checks for its coordinator (nights/checker.py)."""

import os
import sys
import threading


def _answer_until_the_coordinator_is_gone(line: int) -> None:
    """It sends each byte back, to show that this process has not been paused."""
    try:
        while asked := os.read(line, 1024):
            os.write(line, asked)
    finally:
        os._exit(0)


if __name__ == "__main__":
    night, unix_socket, line = sys.argv[1:]
    threading.Thread(
        target=_answer_until_the_coordinator_is_gone, args=(int(line),), daemon=True
    ).start()
    # These take seconds on a busy machine, in which it must already answer.
    from winnow.farm.client import Client
    from winnow.farm.rechecks.known_bugs import make_checks

    secret = sys.stdin.readline().strip()
    make_checks(Client(["http://coordinator"], secret, unix_socket=unix_socket), night)
