"""Calls a function in a new Python process, for the callers that Winnow shares a program with.

A run loads a target's Python invariants, redirects descriptors, changes the garbage collector and
forks. In a caller's own process, the caller's modules would stand in for the judge's, and two
threads would undo each other's changes. A new process has only what the `winnow` command has.
"""

import ctypes
import os
import pickle
import signal
import subprocess
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from winnow.trace.errors import BadInputError

_PR_SET_PDEATHSIG = 1

Result = TypeVar("Result")


def call_apart(call: Callable[[], Result]) -> Result:
    """`call` and its result are pickled. Raises the BadInputError or OSError that it raises."""
    command, pipe = [sys.executable, "-P", "-m", __name__], subprocess.PIPE
    # In a session of its own it gets Ctrl-C only from here, and so only once.
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, start_new_session=True) as process:
        try:
            answer, _ = process.communicate(pickle.dumps(call))
        except BaseException:
            process.send_signal(signal.SIGINT)  # it ends its controller, and saves a failure
            process.wait()
            raise
    if not answer:
        raise RuntimeError(f"Winnow's process ended with status {process.returncode}")
    result: Result
    result, error = pickle.loads(answer)
    if error is not None:
        raise error
    return result


def _answer() -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    call = pickle.load(sys.stdin.buffer)
    with os.fdopen(os.dup(sys.stdout.fileno()), "wb") as answers:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        try:
            outcome: tuple[object, Exception | None] = call(), None
        except (BadInputError, OSError) as error:
            outcome = None, error
        except Exception:
            outcome = None, RuntimeError(f"a bug in Winnow:\n{traceback.format_exc()}")
        answers.write(pickle.dumps(outcome))


if __name__ == "__main__":
    with suppress(KeyboardInterrupt):
        _answer()
