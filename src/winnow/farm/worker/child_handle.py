"""Starts one sandboxed child process of a worker, sends it requests, and kills it."""

import asyncio
import itertools
import os
import re
import secrets
import shutil
import signal
import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from winnow.builds.store import locks_folder
from winnow.farm.runtime.tasks import start_watched
from winnow.farm.worker import child_requests
from winnow.farm.worker.child_requests import (
    LENGTH,
    MAX_ANSWER_BYTES,
    VIOLATION_NOTICE,
    ChildAnswer,
    ChildRequest,
)
from winnow.farm.worker.left_traces import note_fuzzing, trace_left_in
from winnow.farm.worker.limits import exceeded_limit, holds_more_than, is_littered
from winnow.farm.worker.sandbox import LEAST_FREE_BYTES, TIGHT, Sandbox
from winnow.testbed.processes.memory import MemoryWatch
from winnow.testbed.system import syscalls
from winnow.testbed.system.idleness import are_stopped
from winnow.testbed.system.reaper import descendants
from winnow.trace.outcome import Reason, RunOutcome, Trouble
from winnow.trace.removal import remove_folder

ABORT_PATIENCE_S = 1.0
# A run that has failed gets this long to give its trace, though its task has been stopped.
FAILURE_PATIENCE_S = 60.0
MEASURE_EVERY_S = 0.25
# Only one measurement in this many includes the controller's open files, since 400 switches make
# for thousands of them.
THOROUGH_EVERY = 8
# Between its requests, a child is measured only this seldom. An agent has many such children.
IDLE_EVERY = 4
# A sandbox may pass the signal on as a shell does.
_KILLED = {status for it in (signal.SIGKILL, signal.SIGTERM) for status in (-it, 128 + it)}
_TAIL_BYTES = 1500
_WATCHDOGS_WORDS = re.compile(rb"Timeout \([\d:.]+\)!\n")  # see `_expect_a_burst` in child.py
_FUZZING = (child_requests.RunFuzzer, child_requests.WorkShift)
_RUNS = (*_FUZZING, child_requests.NextRun)
_TURNS_TO_READ = 5
_LOOK_FOR_FIRST_PROCESS_S = 0.005

CHILD = (sys.executable, "-P", "-m", "winnow.farm.worker.child")


class ChildFailedError(Exception):
    """The child could not do its task: it died, hung, passed a limit or gave a bad answer."""

    def __init__(
        self, text: str, reason: Reason | None = None, trouble: Trouble | None = None
    ) -> None:
        """`reason` says how the run that the child was making has ended, if that is known."""
        super().__init__(text)
        self.outcome = RunOutcome(reason, text, trouble=trouble) if reason else None


class ChildKilledError(ChildFailedError):
    """Somebody other than its worker has killed the child, and not for lack of memory."""


def _mark_of_installs() -> str:
    """Makes the folder of installs if need be, since a sandbox can hide it only if it exists when
    that starts. Gives a mark that changes whenever the folder is emptied or made anew.
    """
    mark = locks_folder() / "mark"
    with suppress(OSError):
        mark.parent.mkdir(parents=True, exist_ok=True)
        mark.symlink_to(secrets.token_hex(8))  # unless it is there already
    with suppress(OSError):
        return str(mark.readlink())
    return ""


async def _read_what_has_come() -> None:
    """An agent that wakes from a pause gives its tasks up before it has read their pipes."""
    for _ in range(_TURNS_TO_READ):  # of the event loop, since the clock may leap again
        with suppress(asyncio.CancelledError):
            await asyncio.sleep(0.001)


def _inodes_of(folders: Sequence[Path]) -> dict[Path, int]:
    inodes = {}
    for folder in folders:
        with suppress(OSError):
            inodes[folder] = folder.stat().st_ino
    return inodes


class ChildHandle:
    """One child process in its sandbox. It answers one request at a time."""

    def __init__(
        self, process: asyncio.subprocess.Process, sandbox: Sandbox, scratch: Path, installs: str
    ) -> None:
        self.is_alive = True
        # The run of its latest request has met a violation, which no full disk explains.
        self.has_seen_a_violation = False
        self._left_trace = b""  # of that run, if the child was ended before it could answer
        self._note: Path | None = None
        self.opened_s = time.monotonic()
        self._installs = installs
        self._layers = _inodes_of(sandbox.layers)
        self._process = process
        self._scratch = scratch
        self._tail = b""
        self._has_given_up = False  # its own watchdog has ended it
        self._listener = start_watched(self._keep_tail())
        self._stopped_for: Exception | None = None
        self._sandbox = sandbox
        self._free_bytes = 0  # on the disk of its scratch folder, as its latest request began
        self._most_bytes = LEAST_FREE_BYTES  # with more than this, it is what fills that disk
        self._has_taken_most = False
        self._is_idle = True
        self._watcher: asyncio.Task[None] | None = None
        self._first_process: int | None = None  # a pidfd; see _find_first_process

    @classmethod
    async def open(cls, sandbox: Sandbox, child: Sequence[str] = CHILD) -> "ChildHandle":
        scratch, installs = sandbox.make_scratch(), _mark_of_installs()
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            *sandbox.command(scratch, child),
            env=sandbox.environment(scratch),
            cwd="/",
            stdin=pipe,
            stdout=pipe,
            stderr=pipe,
            start_new_session=True,  # or a controller could signal the worker's process group
            limit=2**20,
        )
        return cls(process, sandbox, scratch, installs)

    @property
    def is_usable(self) -> bool:
        """Whether it is alive, and the folder of installs is the one that it started with.

        An operator may remove or empty that folder to free its room. A sandbox then goes on showing
        the old layers, or no longer hides the new ones.
        """
        return self.is_alive and self._installs == _mark_of_installs()

    def fuzzes_for(self, job: str) -> None:
        """Lets the agent's next life find a trace that this child leaves."""
        self._note = note_fuzzing(self._sandbox.folder, job, self._scratch)

    async def is_littered(self) -> bool:
        return await asyncio.to_thread(is_littered, self._sandbox.limits, self._scratch)

    def shows(self, layers: Sequence[Path]) -> bool:
        """Whether its sandbox shows these layers, and none has been replaced since it started."""
        return self._sandbox.kind not in TIGHT or self._layers == _inodes_of(layers)

    @property
    def pid(self) -> int | None:
        """The child's process id, or None once it has ended and the id may be used again."""
        return self._process.pid if self._process.returncode is None else None

    async def ask(self, request: ChildRequest, limit_s: float) -> ChildAnswer:
        """Sends a request and gives the answer. A child that takes over `limit_s` is killed.

        If this is cancelled, it ends only once the child has stopped working on the request, or is
        dead. But a failure cannot be made again. So a run that has met a violation still gives its
        answer, and the cancellation then takes effect at the caller's next wait.
        """
        self.has_seen_a_violation = False
        asking, is_cancelled = asyncio.create_task(self._ask(request, limit_s)), False
        while not asking.done():
            try:
                await asyncio.wait([asking])
            except asyncio.CancelledError:
                if isinstance(request, _RUNS):
                    await _read_what_has_come()
                if not self.has_seen_a_violation:
                    asking.cancel()
                    with suppress(asyncio.CancelledError, Exception):
                        await asking
                    raise
                if not is_cancelled:
                    asyncio.get_running_loop().call_later(FAILURE_PATIENCE_S, asking.cancel)
                is_cancelled = True
        if is_cancelled and (caller := asyncio.current_task()):
            caller.uncancel()
            caller.cancel()
        if (asking.cancelled() or asking.exception()) and self._left_trace:
            return ChildAnswer(outcome=RunOutcome(Reason.VIOLATION), file=self._left_trace)
        if asking.cancelled():
            raise ChildFailedError(f"it was stopped after {FAILURE_PATIENCE_S:.0f} s")
        return asking.result()

    async def _ask(self, request: ChildRequest, limit_s: float) -> ChildAnswer:
        # A child is watched only from its first request on. A spare child might otherwise notice a
        # full disk before the child that filled it.
        self._watcher = self._watcher or start_watched(self._stop_if_harmful(self._sandbox))
        memory = MemoryWatch()
        with suppress(OSError):
            self._free_bytes = shutil.disk_usage(self._scratch).free
            room_bytes = max(self._free_bytes, self._sandbox.room_for_fuzzing_bytes())
            self._most_bytes = max(room_bytes // 2, LEAST_FREE_BYTES)
        self._has_taken_most = False
        exchange = asyncio.create_task(self._exchange(request))
        try:
            await asyncio.wait([exchange], timeout=limit_s)
            if not self.has_seen_a_violation:
                await self._look_at_the_disk()
        except asyncio.CancelledError:
            if isinstance(request, child_requests.RunAttempt) and not exchange.done():
                await asyncio.sleep(0)  # lets the exchange send the request first
                self._write(child_requests.Abort())
                await asyncio.wait([exchange], timeout=ABORT_PATIENCE_S)
            if not exchange.done() or exchange.exception():
                exchange.cancel()
                await self.close()
            raise
        is_wanted = self.has_seen_a_violation or not self._stopped_for
        if exchange.done() and not exchange.exception() and is_wanted:
            return exchange.result()
        lacked_memory = exchange.done() and memory.has_run_out
        trouble = "died" if exchange.done() else f"was stopped after {limit_s:.0f} s"
        trouble += " when the machine's memory had run out" if lacked_memory else ""
        was_killed = exchange.done() and not lacked_memory and await self._status() in _KILLED
        is_late = not (exchange.done() or self._is_paused())
        exchange.cancel()
        await self.close()
        if isinstance(self._stopped_for, OSError):
            self._blame_for_the_full_disk(is_fuzzing=isinstance(request, _FUZZING))
        if self._stopped_for:
            raise self._stopped_for
        last_words = self._tail.decode(errors="replace").strip()
        reason = f"the process that ran it {trouble}. {last_words}".strip()
        if was_killed:
            raise ChildKilledError(reason, Reason.TESTBED_FAILED)
        if lacked_memory:
            raise ChildFailedError(reason, Reason.OUT_OF_MEMORY)
        is_endless = isinstance(request, _FUZZING) and (is_late or self._has_given_up)
        raise ChildFailedError(reason, Reason.STILL_WORKING if is_endless else None)

    def _blame_for_the_full_disk(self, *, is_fuzzing: bool) -> None:
        """Raises if the child has filled it, or may have. It cannot have if there was more room
        than its limit, since it would have been stopped at that limit.
        """
        free = f"{self._free_bytes:,} bytes"
        if self._has_taken_most:
            text = f"the controller filled its worker's disk ({free})"
            raise ChildFailedError(text, Reason.DISK_FULL)
        if is_fuzzing and self._free_bytes < self._sandbox.limits.disk_bytes + LEAST_FREE_BYTES:
            text = f"its worker's disk, which had {free} free, became full during the run"
            others = Trouble(Reason.DISK_FULL, "another program may have filled it")
            raise ChildFailedError(text, Reason.DISK_FULL, others)

    def _is_paused(self) -> bool:
        """Whether somebody has stopped the child with a signal. A paused replica does not count."""
        for pid in [self.pid, *descendants(self.pid)] if self.pid else []:
            with suppress(OSError):
                words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
                if CHILD[-1].encode() in words and are_stopped([pid]):
                    return True
        return False

    async def _status(self) -> int | None:
        """The child's exit status, if it ends in a moment."""
        # Without a sandbox, a stray descendant may hold the pipe open for ever.
        with suppress(TimeoutError):
            async with asyncio.timeout(ABORT_PATIENCE_S):
                await self._process.wait()
        return self._process.returncode

    async def close(self) -> None:
        if self._watcher:
            self._watcher.cancel()
        await self._kill_and_clear_up()

    async def _stop_if_harmful(self, sandbox: Sandbox) -> None:
        """Kills the child if it passes one of the job's limits, or if the disk is nearly full.

        It runs between tasks too, since a stray process of a controller may outlast its replay.
        """
        for look in itertools.count(1):
            await asyncio.sleep(MEASURE_EVERY_S)
            if self.pid is None:
                break
            # What fills the disk after a violation is its trace, and that is about to be removed.
            if self._is_idle or not self.has_seen_a_violation:
                await self._look_at_the_disk()
            if self._is_idle and look % IDLE_EVERY and not self._stopped_for:
                continue
            is_thorough = self._stopped_for is not None or look % THOROUGH_EVERY == 0
            if limit := await asyncio.to_thread(
                exceeded_limit, sandbox.limits, self.pid, self._scratch, is_thorough
            ):
                self._stopped_for = ChildFailedError(limit, Reason.OVER_LIMIT)
            if self._stopped_for:
                break
        await self._kill_and_clear_up()

    async def _look_at_the_disk(self) -> None:
        """Notes whether it is nearly full, and whether the child has taken most of its room.

        That is noted early, since a run's files may be gone just after it has filled the disk.
        """
        try:
            gone_bytes = self._free_bytes - self._sandbox.require_room()
        except OSError as error:
            # A controller that meets a full disk may go wrong, and that must not be reported as its
            # bug.
            self._stopped_for = self._stopped_for or error
            gone_bytes = sys.maxsize
        if gone_bytes > self._most_bytes and not self._has_taken_most:
            held = (self._most_bytes, self.pid, self._scratch)
            if await asyncio.to_thread(holds_more_than, *held):
                self._has_taken_most = True

    async def _find_first_process(self) -> None:
        """Takes hold of the first process of the sandbox's namespace, before any job's code runs.

        That code could take the process out of our process group, and even away from its parent.
        But when it is killed, the kernel kills all the others in its namespace.
        """
        has_namespace = self._sandbox.kind in TIGHT
        while has_namespace and self._first_process is None and self.is_alive and self.pid:
            with suppress(IndexError, ProcessLookupError):
                self._first_process = syscalls.pidfd_open(descendants(self.pid)[0])
                return
            await asyncio.sleep(_LOOK_FOR_FIRST_PROCESS_S)

    async def _kill_and_clear_up(self) -> None:
        self.is_alive = False
        first_process, self._first_process = self._first_process, None
        if first_process is not None:
            with suppress(ProcessLookupError):
                syscalls.pidfd_send_signal(first_process, signal.SIGKILL)
            os.close(first_process)
        if self._process.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal.SIGKILL)
        assert self._process.stdin is not None
        self._process.stdin.close()
        await self._status()
        await asyncio.wait([self._listener], timeout=ABORT_PATIENCE_S)
        self._listener.cancel()
        if self.has_seen_a_violation and not (self._is_idle or self._left_trace):
            self._left_trace = await asyncio.to_thread(trace_left_in, self._scratch)
        await asyncio.to_thread(remove_folder, self._scratch)
        if self._note:
            with suppress(OSError):
                self._note.unlink()

    def _write(self, request: ChildRequest) -> None:
        assert self._process.stdin is not None
        if not self._process.stdin.is_closing():
            self._process.stdin.write(child_requests.frame(request))

    async def _exchange(self, request: ChildRequest) -> ChildAnswer:
        assert self._process.stdout is not None
        self._is_idle = False
        await self._find_first_process()
        self._write(request)
        is_a_run = isinstance(request, _RUNS)
        while (head := await self._process.stdout.readexactly(LENGTH.size)) == VIOLATION_NOTICE:
            with suppress(OSError):
                self._sandbox.require_room()
                self.has_seen_a_violation |= is_a_run and not self._stopped_for
        (size_bytes,) = LENGTH.unpack(head)
        if size_bytes > MAX_ANSWER_BYTES:
            raise ChildFailedError(f"an answer of {size_bytes} bytes")
        data = await self._process.stdout.readexactly(size_bytes)
        self._is_idle = True
        return msgspec.msgpack.decode(data, type=ChildAnswer)

    async def _keep_tail(self) -> None:
        assert self._process.stderr is not None
        while data := await self._process.stderr.read(2**16):
            self._has_given_up |= bool(_WATCHDOGS_WORDS.search(self._tail + data))
            self._tail = (self._tail + data)[-_TAIL_BYTES:]
