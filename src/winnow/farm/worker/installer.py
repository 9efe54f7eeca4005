"""Gives a worker the software that a target needs, which a replay cannot fetch for itself."""

import asyncio
import os
import shutil
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from winnow.farm.worker.booth import ChildFailedError
from winnow.farm.worker.sandbox import Sandbox
from winnow.testbed.errors import StartError
from winnow.testbed.installs import install, installs_folder, is_installed
from winnow.trace.target import Target

# How package managers find a mirror, a proxy and the certificates for them.
_PASSED_ON = ("PIP_", "UV_", "NPM_CONFIG_", "HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY", "SSL_CERT_")


class Installer:
    def __init__(self, sandbox: Sandbox, may_install: bool) -> None:
        self._sandbox = sandbox
        self._may_install = may_install
        # A sandbox can keep only a folder that exists from being written, as under /tmp.
        with suppress(OSError):
            installs_folder().mkdir(parents=True, exist_ok=True)

    async def provide(self, target: Target) -> None:
        """Raises ChildFailedError, since another worker may do better."""
        if is_installed(target):
            return
        if not self._may_install:
            raise ChildFailedError(
                f"{target.name} is not installed on this worker's machine (run `winnow install` "
                "there as the worker's user, or set `may_install` in its configuration)"
            )
        try:
            await asyncio.to_thread(self._install, target)
        except StartError as error:
            raise ChildFailedError(str(error)) from error

    def _install(self, target: Target) -> None:
        sandbox, scratch = self._sandbox, self._sandbox.make_scratch()
        env = {name: os.environ[name] for name in os.environ if name.upper().startswith(_PASSED_ON)}

        def confine(folder: Path, words: Sequence[str]) -> tuple[list[str], Mapping[str, str]]:
            sandbox.hand_over(folder)
            return sandbox.command(scratch, words, folder), env | sandbox.environment(scratch)

        try:
            install(target, confine)
        finally:
            shutil.rmtree(scratch, ignore_errors=True)
