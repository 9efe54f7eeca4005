"""Gets a target's build onto a worker's machine, since a replay has no network."""

import asyncio
import copy
import dataclasses
import errno
import os
import shutil
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from winnow.builds import store
from winnow.builds.layers import Reading
from winnow.builds.recipes import NotInstalledError
from winnow.builds.records import Bundle
from winnow.builds.trees import ProvidedTree, Supplies, Tree
from winnow.farm.storage.access.interface import Blobs
from winnow.farm.worker.child_handle import ChildFailedError
from winnow.farm.worker.sandbox import Sandbox
from winnow.testbed.errors import StartError
from winnow.testbed.processes.installs import run_install, tree_of
from winnow.trace.removal import remove_folder
from winnow.trace.targets.target import Target

# How package managers find a mirror, a proxy and the certificates for them.
_PASSED_ON = ("PIP_", "UV_", "NPM_CONFIG_", "HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY", "SSL_CERT_")


class UnreadBuildError(OSError):
    """Nothing shows whether a run had the right build. So it is not lost, but is in doubt."""


class Installer:
    def __init__(self, sandbox: Sandbox, blobs: Blobs, may_install: bool) -> None:
        self._blobs = blobs
        self._sandbox = sandbox
        self._may_install = may_install
        self._under_way: dict[Tree, asyncio.Future[ProvidedTree]] = {}
        # Not the loop's own threads, which a download needs while one of these waits for it.
        self._threads = ThreadPoolExecutor()
        self._provided: ProvidedTree | None = None
        # A sandbox can hide the folder of installs only if that exists when it starts.
        with suppress(OSError):
            store.locks_folder().mkdir(parents=True, exist_ok=True)

    @property
    def layers(self) -> tuple[Path, ...]:
        """The folders of the build that was last provided, which its sandbox must show."""
        return tuple(each.folder for each in self._provided.tree.layers) if self._provided else ()

    async def provide(self, target: Target) -> None:
        """Fetches, installs or repairs the target's build, as far as that is needed.

        Raises ChildFailedError if it cannot, so that the task is tried on another worker.
        """
        tree, self._provided = tree_of(target), None
        try:
            self._provided = await self._provide(tree) if tree.layers else None
        except NotInstalledError as error:
            raise ChildFailedError(
                f"{target.name} is not installed on this worker's machine (run `winnow install` "
                f"there as the worker's user, with {store.INSTALLS_VARIABLE}="
                f"{store.installs_folder()}, or set `may_install` in its configuration)"
            ) from error
        except StartError as error:
            if self._may_have_lacked_room(error):
                raise OSError(errno.ENOSPC, f"its disk has no room for it: {error}") from error
            raise ChildFailedError(str(error)) from error

    def _may_have_lacked_room(self, error: StartError) -> bool:
        """The files of a failed install are gone, so its disk no longer looks full."""
        folders = store.installs_folder(), self._sandbox.folder
        free_bytes = min(shutil.disk_usage(each).free for each in folders)
        says_so = os.strerror(errno.ENOSPC).lower() in str(error).lower()
        return says_so and free_bytes < self._sandbox.limits.disk_bytes

    def as_of_now(self) -> "Installer":
        """One that goes on checking the present build, though the worker may turn to another."""
        return copy.copy(self)

    async def require_undamaged(self, reading: Reading = "urgent") -> None:
        """Raises OSError if this machine has damaged the build since it was provided, and
        UnreadBuildError if it may have.

        A run that has used it was not of the build that its trace names. Any worker of this machine
        may be the one that has noticed.
        """
        if (build := self._provided) is None:
            return
        was_private = all(self._sandbox.protects(each.folder) for each in build.tree.layers)
        look = partial(build.damage, self._supplies(), reading, was_private=was_private)
        try:
            damage = await asyncio.wrap_future(self._threads.submit(look))
        except OSError as error:
            damage = str(error)
        if damage and build.was_found_wrong:
            raise OSError(damage)
        if damage:
            raise UnreadBuildError("its worker's disk failed to read the build")

    async def _provide(self, tree: Tree) -> ProvidedTree:
        """The work goes on if this is cancelled, so that the next task need not begin it again."""
        if tree not in self._under_way:
            work = self._threads.submit(tree.provide, self._supplies(), "if-due")
            self._under_way[tree] = asyncio.wrap_future(work)
            self._under_way[tree].add_done_callback(lambda _: self._under_way.pop(tree))
        return await asyncio.shield(self._under_way[tree])

    def _supplies(self) -> Supplies:
        fetched = partial(self._fetched, asyncio.get_running_loop())
        return Supplies(fetched, self._run_install if self._may_install else None)

    @contextmanager
    def _fetched(self, loop: asyncio.AbstractEventLoop, bundle: Bundle) -> Iterator[Path]:
        """To fetch and unpack a bundle runs none of its code, so every worker may do that."""
        with store.draft_file() as draft:
            asyncio.run_coroutine_threadsafe(self._download(bundle, draft), loop).result()
            yield draft

    async def _download(self, bundle: Bundle, draft: Path) -> None:
        with draft.open("wb") as stream:
            async for chunk in self._blobs.stream(bundle.blob_id):
                await asyncio.to_thread(stream.write, chunk)

    def _run_install(self, command: Sequence[str], here: Path, folder: Path) -> None:
        sandbox, scratch = self._sandbox, self._sandbox.make_scratch()
        env = {name: os.environ[name] for name in os.environ if name.upper().startswith(_PASSED_ON)}
        # The install may read the paths that those variables name, such as a folder of wheels or a
        # file of certificates.
        named = (Path(word) for value in env.values() for word in value.split() if word[0] == "/")
        sandbox = dataclasses.replace(sandbox, readable=(*sandbox.readable, *named))

        def confine(folder: Path, words: Sequence[str]) -> tuple[list[str], Mapping[str, str]]:
            sandbox.hand_over(folder)
            return sandbox.command(scratch, words, folder), env | sandbox.environment(scratch)

        try:
            run_install(command, here, folder, confine)
        finally:
            remove_folder(scratch)
