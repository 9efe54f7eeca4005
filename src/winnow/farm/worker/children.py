"""Keeps the one sandboxed child process in which a worker's tasks run."""

import time

from winnow.farm.worker.child_handle import ChildFailedError, ChildHandle
from winnow.farm.worker.child_requests import ChildAnswer, ChildRequest
from winnow.farm.worker.sandbox import TIGHT, Sandbox
from winnow.farm.worker.spare import Spare
from winnow.trace.targets.target import Target

# A sandbox goes on showing a folder that has been replaced, so fuzzing begins only in a new one.
_FRESH_FOR_S = 3.0
_HIDDEN_FILES_ADVICE = (
    "(Workers show a controller only its own files and the system's. "
    "List others in the target's `files`, or under `readable` in worker.json.)"
)

_Subject = tuple[str, str | None]  # a trace, and the build that replaces its own


class Children:
    """A child serves one job and is then killed, so no job's code can tamper with another's."""

    def __init__(self, sandbox: Sandbox) -> None:
        self.sandbox = sandbox
        self.spare = Spare(sandbox)
        self.spare.prepare()
        self.loaded: Target | None = None  # the build of the trace that the child has loaded
        self._child: ChildHandle | None = None
        self._job: str | None = None  # that the child serves
        self._subject: _Subject | None = None  # that the child may have loaded

    @property
    def warm_job(self) -> str | None:
        """The job whose trace the child has loaded, so that a replay could start at once."""
        return self._job if self.loaded and self._child and self._child.is_alive else None

    @property
    def pid(self) -> int | None:
        return self._child.pid if self._child else None

    async def enter(self, job: str, subject: _Subject | None = None) -> None:
        """Makes sure that a live child serves this job, and replaces any other job's.

        After a restore, a job can have the id of one that was dropped, and another `subject`.
        """
        is_same_job = self._job == job and len({self._subject, subject} - {None}) < 2
        if not is_same_job or self._child is None or not self._child.is_usable:
            await self.leave()
            self._job, self._child = job, await self.spare.take()
        self._subject = subject or self._subject

    async def enter_afresh(self, job: str) -> None:
        """Starts a child in which no controller has run yet."""
        await self.leave()
        await self.enter(job)
        assert self._child is not None
        if time.monotonic() - self._child.opened_s > _FRESH_FOR_S:
            await self.leave()
            await self.enter(job)

    async def leave(self) -> None:
        """Kills the child, and removes its files."""
        child, self._child = self._child, None
        self._job = self._subject = self.loaded = None
        if child is not None:
            await child.close()

    async def close(self) -> None:
        await self.leave()
        await self.spare.close()

    def with_advice(self, complaint: str) -> str:
        """Adds a hint if a controller may have missed a file that the sandbox hides."""
        is_hidden = self.sandbox.kind in TIGHT and "No such file or directory" in complaint
        return f"{complaint}\n{_HIDDEN_FILES_ADVICE}" if is_hidden else complaint

    async def ask(self, request: ChildRequest, limit_s: float) -> ChildAnswer:
        assert self._child is not None
        answer = await self._child.ask(request, limit_s)
        if answer.complaint is not None:
            raise ChildFailedError(answer.complaint)
        return answer
