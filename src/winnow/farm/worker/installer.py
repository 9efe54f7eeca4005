"""Gets a target's build and software onto a worker's machine, since a replay has no network."""

import asyncio
import dataclasses
import logging
import os
import time
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from itertools import filterfalse
from pathlib import Path

from winnow.builds import bundles, install_copies
from winnow.farm.store.interface import Blobs
from winnow.farm.worker.child_handle import ChildFailedError
from winnow.farm.worker.sandbox import TIGHT, Sandbox
from winnow.testbed.errors import StartError
from winnow.testbed.processes.installs import install, installed_folders, is_installed
from winnow.trace.removal import remove_folder
from winnow.trace.targets.target import Bundle, Target

# How package managers find a mirror, a proxy and the certificates for them.
_PASSED_ON = ("PIP_", "UV_", "NPM_CONFIG_", "HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY", "SSL_CERT_")
# Reading a build back takes at most this share of a worker's time, so a large one is read seldom.
CHECKING_SHARE = 0.02
# So much of that time may be spent in advance, on the runs that speak against the build.
_READING_IN_RESERVE_S = 60.0

_Part = Bundle | Path  # of a build on this machine: a bundle, or the folder of an install

logger = logging.getLogger(__name__)


class Installer:
    def __init__(self, sandbox: Sandbox, blobs: Blobs, may_install: bool) -> None:
        self._blobs = blobs
        self._fetches: dict[Bundle, asyncio.Task[None]] = {}
        self._checked_until_s: dict[_Part, float] = {}
        self._provided: dict[_Part, int | None] = {}  # last, with when each had been mended
        self._sandbox = sandbox
        self._may_install = may_install
        # A sandbox protects the folder of installs, and hides the locks in it, only if those exist
        # when it starts.
        with suppress(OSError):
            bundles.locks_folder().mkdir(parents=True, exist_ok=True)

    async def provide(self, target: Target) -> None:
        """Fetches the target's build and runs its `install` command, unless that has been done.

        Raises ChildFailedError if it cannot, so that the task is tried on another worker.
        """
        for bundle in filterfalse(bundles.is_unpacked, target.bundles):
            if bundle not in self._fetches or self._fetches[bundle].done():
                self._fetches[bundle] = asyncio.create_task(self._fetch(bundle))
            # The fetch goes on if this task is cancelled, so that the next task need not begin it
            # again.
            await asyncio.shield(self._fetches[bundle])
        self._provided = {}
        if not is_installed(target):
            await self._have_installed(target)
        parts: list[_Part] = [*target.bundles, *installed_folders(target)]
        for part in parts:
            await self._check(part)
        self._provided = {part: bundles.last_mended_ns(_folder_of(part)) for part in parts}

    async def _have_installed(self, target: Target) -> None:
        if not self._may_install:
            raise ChildFailedError(
                f"{target.name} is not installed on this worker's machine (run `winnow install` "
                f"there as the worker's user, with {bundles.INSTALLS_VARIABLE}="
                f"{bundles.installs_folder()}, or set `may_install` in its configuration)"
            )
        try:
            await asyncio.to_thread(self._install, target)
        except StartError as error:
            raise ChildFailedError(str(error)) from error

    async def require_undamaged(self) -> None:
        """Raises OSError if this disk has damaged a bundle or an install since it was provided.

        A run that has used it was not of the build that its trace names. Any worker of this machine
        may be the one that has noticed.
        """
        for part, mended_ns in self._provided.items():
            await self._check(part, ahead_s=_READING_IN_RESERVE_S / CHECKING_SHARE)
            if bundles.last_mended_ns(_folder_of(part)) != mended_ns:
                raise OSError(f"its disk had damaged {_folder_of(part)}")

    async def _check(self, part: _Part, ahead_s: float = 0.0) -> None:
        """Reads a bundle or an install back, if that is due within `ahead_s`, and mends it."""
        began_s = time.monotonic()
        due_s = max(self._checked_until_s.get(part, began_s), began_s)
        if due_s > began_s + ahead_s or not self._can_check(part):
            return
        if isinstance(part, Bundle):
            is_undamaged = await asyncio.to_thread(bundles.is_undamaged, part)
        else:
            is_undamaged = await asyncio.to_thread(install_copies.is_undamaged, part)
        took_s = time.monotonic() - began_s
        if not is_undamaged and isinstance(part, Bundle):
            logger.error("bundle %s may be damaged, and is fetched again", part.blob_id[:12])
            await asyncio.shield(self._mend(part))
        elif not is_undamaged and isinstance(part, Path):
            await asyncio.to_thread(_mend_install, part)
            took_s = time.monotonic() - began_s  # with no room for a copy, this recurs
        self._checked_until_s[part] = due_s + took_s / CHECKING_SHARE

    def _can_check(self, part: _Part) -> bool:
        """A controller that may write in its own files can change them with no damage."""
        if isinstance(part, Bundle):
            return self._sandbox.kind != "none" and bundles.is_unpacked(part)
        writable = (each.resolve() for each in self._sandbox.writable)
        is_writable = any(part.is_relative_to(it) or it.is_relative_to(part) for it in writable)
        return self._sandbox.kind in TIGHT and not is_writable

    async def _mend(self, bundle: Bundle) -> None:
        with ExitStack() as stack:
            await asyncio.to_thread(stack.enter_context, bundles.unpacking_lock(bundle))
            draft = stack.enter_context(bundles.draft_file())
            await self._download(bundle, draft)
            await asyncio.to_thread(bundles.mend_bundle, bundle, draft)

    async def _download(self, bundle: Bundle, draft: Path) -> None:
        with draft.open("wb") as stream:
            async for chunk in self._blobs.stream(bundle.blob_id):
                await asyncio.to_thread(stream.write, chunk)

    async def _fetch(self, bundle: Bundle) -> None:
        """Downloads and unpacks a build.

        That runs none of its code, so it is allowed even on a worker that may not run install
        commands.
        """
        with ExitStack() as stack:
            await asyncio.to_thread(stack.enter_context, bundles.unpacking_lock(bundle))
            if bundles.is_unpacked(bundle):
                return  # by another worker on this machine
            draft = stack.enter_context(bundles.draft_file())
            await self._download(bundle, draft)
            await asyncio.to_thread(bundles.unpack_bundle, bundle, draft)

    def _install(self, target: Target) -> None:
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
            install(target, confine)
        finally:
            remove_folder(scratch)


def _folder_of(part: _Part) -> Path:
    return bundles.unpacked_folder(part) if isinstance(part, Bundle) else part


def _mend_install(folder: Path) -> None:
    """An install with no copy, as an earlier release leaves it, is trusted and copied now."""
    done = folder.with_suffix(".done")  # unless an operator has removed the install
    if not install_copies.has_copy(folder):
        with suppress(OSError), bundles.install_lock(folder.name):  # the folder may be read-only
            if done.exists() and not install_copies.has_copy(folder):
                install_copies.keep_copy(folder)
        return
    with bundles.install_lock(folder.name):
        before_ns = bundles.last_mended_ns(folder)
        if done.exists():
            install_copies.mend(folder)
        if bundles.last_mended_ns(folder) != before_ns:
            logger.error("files in %s had changed since the install, and were put back", folder)
