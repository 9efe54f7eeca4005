"""Keeps the sandboxed child process in which a worker's task runs."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from winnow.farm.worker.child_handle import ChildFailedError, ChildHandle
from winnow.farm.worker.child_requests import ChildAnswer, ChildRequest
from winnow.farm.worker.cores import pin
from winnow.farm.worker.parking import JobChild, Parking, Subject
from winnow.farm.worker.sandbox import TIGHT, Sandbox
from winnow.farm.worker.spare import Spare

_HIDDEN_FILES_ADVICE = (
    "(Workers show a controller only its own files and the system's. "
    "List others in the target's `files`, or under `readable` in worker.json.)"
)


class Children:
    """A child serves one job until it is killed, so no job's code can tamper with another's."""

    def __init__(
        self, sandbox: Sandbox, parking: Parking, layers: Callable[[], tuple[Path, ...]] = tuple
    ) -> None:
        """`layers` gives the folders of the build that the worker is about to run."""
        self._layers = layers
        self.sandbox = sandbox
        self.spare = Spare(sandbox)
        self.spare.prepare()
        self._parking = parking
        self._child: JobChild | None = None

    @property
    def warm_job(self) -> str | None:
        """The job whose trace the child has loaded, so that a replay could start at once."""
        child = self._child
        return child.job if child and child.loaded and child.handle.is_alive else None

    @property
    def has_seen_a_violation(self) -> bool:
        """Whether the run of the latest request has, whatever has become of it since."""
        return self._child is not None and self._child.handle.has_seen_a_violation

    @property
    def pid(self) -> int | None:
        return self._child.handle.pid if self._child else None

    def move_to(self, cores: tuple[int, ...]) -> None:
        """Has the children of the next task run on these cores."""
        self.sandbox = replace(self.sandbox, cores=cores)

    async def enter(self, job: str, subject: Subject | None = None) -> JobChild:
        """Gives a live child of this job: the worker's own, one that is parked, or a new one."""
        if not (self._child and self._child.serves(job, subject)):
            await self._put_away(in_favour_of=self._parking.take(job, subject))
        if await self.is_littered():
            await self.leave()
        self._child = self._child or JobChild(await self.spare.take(), job)
        if self.pid and self.sandbox.cores:
            pin(self.pid, self.sandbox.cores)
        self._child.subject = subject or self._child.subject
        return self._child

    async def is_littered(self) -> bool:
        """Whether the next run needs a new child, since earlier ones have left many files."""
        return self._child is not None and await self._child.handle.is_littered()

    async def show_build(self) -> JobChild:
        """Gives a child of the current job that sees the build which is about to run.

        A sandbox's mounts are fixed when it starts, so that may take a new child.
        """
        child = self._child
        assert child is not None
        if not child.handle.shows(self._layers()):
            await self.leave()
            child = self._child = JobChild(await self._open(), child.job, child.subject)
        return child

    async def _open(self) -> ChildHandle:
        return await ChildHandle.open(replace(self.sandbox, layers=self._layers()))

    async def enter_afresh(self, job: str) -> None:
        """Starts a new child, for fuzzing. It leaves the spare for the search that may stop it.

        A spare would not do anyway, since it sees no layer of any build.
        """
        await self._put_away()
        self._child = JobChild(await self._open(), job)

    def note_fuzzing(self) -> None:
        assert self._child is not None
        self._child.handle.fuzzes_for(self._child.job)

    async def _put_away(self, in_favour_of: JobChild | None = None) -> None:
        is_worth_keeping = self.warm_job and self.sandbox.keeps_children_apart
        child, self._child = self._child, in_favour_of
        if child and is_worth_keeping:
            self._parking.park(child)
        elif child:
            await child.handle.close()

    async def leave(self) -> None:
        """Kills the child, and removes its files."""
        child, self._child = self._child, None
        if child is not None:
            await child.handle.close()

    async def close(self) -> None:
        await self.leave()
        await self.spare.close()
        await self._parking.close()

    def with_advice(self, complaint: str) -> str:
        """Adds a hint if a controller may have missed a file that the sandbox hides."""
        is_hidden = self.sandbox.kind in TIGHT and "No such file or directory" in complaint
        return f"{complaint}\n{_HIDDEN_FILES_ADVICE}" if is_hidden else complaint

    async def ask(self, request: ChildRequest, limit_s: float) -> ChildAnswer:
        assert self._child is not None
        answer = await self._child.handle.ask(request, limit_s)
        if answer.complaint is not None:
            raise ChildFailedError(answer.complaint)
        return answer
