"""The replica's log."""

import os
import time


def log(text: str) -> None:
    now_s = time.time()
    clock = time.strftime("%H:%M:%S", time.localtime(now_s))
    os.write(1, f"{clock}.{int(now_s % 1 * 1000):03d} {text}\n".encode())
