"""Clients of stores that run anywhere, given one of the farm's configuration files."""

import asyncio
import concurrent.futures
import contextlib
import multiprocessing
import tempfile
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from pathlib import Path
from typing import Any, TypeVar

import uvloop

from winnow.farm.config import Access, AnyConfig, load_config
from winnow.farm.storage.access.client import ReplicatedStorage, connect

TRACE_BYTES = 3 * 2**20

Result = TypeVar("Result")


def access_in(config_file: Path | str) -> Access:
    return load_config(Path(config_file), AnyConfig).access


@contextlib.asynccontextmanager
async def client(access: Access) -> AsyncIterator[ReplicatedStorage]:
    with tempfile.TemporaryDirectory(prefix="winnow-client-") as folder:
        async with connect(access, Path(folder)) as storage:
            yield storage


async def in_processes(
    work: Callable[..., Coroutine[Any, Any, Result]], arguments: Sequence[tuple[Any, ...]]
) -> list[Result]:
    context = multiprocessing.get_context("spawn")
    with concurrent.futures.ProcessPoolExecutor(len(arguments), context) as pool:
        loop = asyncio.get_running_loop()
        calls = [loop.run_in_executor(pool, _run, work, *each) for each in arguments]
        return await asyncio.gather(*calls)


def _run(work: Callable[..., Coroutine[Any, Any, Result]], *arguments: Any) -> Result:
    return uvloop.run(work(*arguments))
