"""Runs a process that makes a night's checks, at the coordinator that looks after that night.

The check of a fix decodes users' traces, which may take seconds of CPU and much memory, and a
coordinator must not stall or die of that. So it runs in a child (rechecks/__main__.py), which uses
this coordinator's API as `winnow fixed` would, with a token that only this coordinator knows.

The child holds nothing that matters. Each of its requests has an idempotency key that is made from
the night's id, so another one finds its replays, and two at once only repeat each other. So
a child that stops answering, as it does if it is paused, is simply killed and replaced.
"""

import asyncio
import logging
import secrets
import socket
import subprocess
import sys
from collections import Counter
from contextlib import suppress

from winnow.farm.config import Token
from winnow.farm.model.jobs import Job
from winnow.farm.nights.ending import with_time_to_make_up
from winnow.farm.nights.host import NightHost
from winnow.farm.records.tokens import TokenBook
from winnow.farm.storage.access.interface import StoreError

logger = logging.getLogger(__name__)

LOOK_EVERY_S = 0.5
# A night's home may change for a moment on a loaded farm, and a new child takes seconds of CPU.
STAY_FOR_S = 10.0
PAUSE_AFTER_A_CRASH_S = 5.0
# A child is replaced if it has not answered in so many looks. It cannot while it decodes a trace,
# so each further child of the night gets twice as many.
SILENT_LOOKS = 16


class Checkers:
    def __init__(self, farm: NightHost, tokens: TokenBook, unix_socket: str) -> None:
        """`unix_socket` is the abstract address at which this coordinator serves its API."""
        self._farm = farm
        self._tokens = tokens
        self._unix_socket = unix_socket
        self._running: dict[str, asyncio.Task[None]] = {}  # by night
        self._replaced: Counter[str] = Counter()  # likewise

    async def keep(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                self._running = {it: task for it, task in self._running.items() if not task.done()}
                for night_id in self._farm.nights.checking - self._running.keys():
                    if self._farm.looks_after(night_id):
                        self._running[night_id] = tasks.create_task(self._check_if_due(night_id))

    async def _check_if_due(self, night_id: str) -> None:
        farm = self._farm
        try:
            night = farm.catalog.get(night_id)
            assert night is not None
            if farm.nights.checks.are_due(night):
                await farm.triage.refresh()
                await self._run_child(night)
                farm.nights.note_late_work(night_id)  # it may have left replays to cancel
            else:
                # On a long night nothing is due for hours, and a look goes through every bug.
                await asyncio.sleep(_patience_s(night, farm.storage.ledger.unix_s()))
        except (StoreError, OSError) as error:
            logger.warning("the checks of night %s must wait: %s", night_id, error)
            await asyncio.sleep(PAUSE_AFTER_A_CRASH_S)
        except Exception:
            logger.exception("the checks of night %s could not be made", night_id)
            await asyncio.sleep(PAUSE_AFTER_A_CRASH_S)

    async def _run_child(self, night: Job) -> None:
        secret = secrets.token_urlsafe(32)
        token = Token(name=f"night {night.job}", right="submit", secret=secret, team=night.team)
        command = [sys.executable, "-P", "-m", "winnow.farm.rechecks", night.job, self._unix_socket]
        # It ends by itself once this line closes, as when this coordinator dies.
        line, its_end = socket.socketpair()
        with self._tokens.lent(token), line, its_end:
            child = await asyncio.to_thread(
                subprocess.Popen,
                [*command, str(its_end.fileno())],
                bufsize=0,
                stdin=subprocess.PIPE,
                pass_fds=[its_end.fileno()],
            )
            assert child.stdin is not None
            try:
                with suppress(BrokenPipeError):
                    child.stdin.write(f"{secret}\n".encode())
                is_silent = await self._wait_while_it_is_ours(night.job, child, line)
                status = child.poll()
            finally:
                child.kill()
                child.stdin.close()
                await asyncio.to_thread(child.wait)
        if is_silent or status:
            await self._farm.catalog.update(night.job, with_time_to_make_up)
        if is_silent:
            logger.warning("the checks of night %s stood still, and begin again", night.job)
            self._replaced[night.job] += 1
        elif status:
            raise ChildProcessError(f"their process ended with {status}")

    async def _wait_while_it_is_ours(
        self, night_id: str, child: subprocess.Popen[bytes], line: socket.socket
    ) -> bool:
        """Returns True if the child has fallen silent.

        That is counted in looks and not in seconds, since this process may have been paused too.
        """
        loop, silent_looks = asyncio.get_running_loop(), 0
        ours_s = loop.time()
        while child.poll() is None and night_id in self._farm.nights.checking:
            ours_s = loop.time() if self._farm.looks_after(night_id) else ours_s
            if loop.time() - ours_s > STAY_FOR_S:
                return False
            silent_looks = 0 if _has_answered(line) else silent_looks + 1
            if silent_looks > SILENT_LOOKS * 2 ** self._replaced[night_id]:
                return True
            await asyncio.sleep(LOOK_EVERY_S)
        return False


def _has_answered(line: socket.socket) -> bool:
    """Asks the child for a sign of life, and says whether it has given one since the last look."""
    try:
        line.send(b".", socket.MSG_DONTWAIT)
        return bool(line.recv(4096, socket.MSG_DONTWAIT))
    except BlockingIOError:
        return False


def _patience_s(night: Job, now_unix_s: float) -> float:
    """How long a check that falls due may wait to be noticed: a hundredth of the night so far, or
    of what is left of its fuzzing, and ten seconds at most.
    """
    assert night.night is not None
    left_s = night.night.fuzz_until_unix_s - now_unix_s if night.is_open else 0
    return min(max(min(now_unix_s - night.submitted_unix_s, left_s) / 100, 0), 10)
