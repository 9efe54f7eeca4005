"""Makes sure that no node runs on after one of its background tasks has died.

asyncio says nothing when a task that nobody awaits raises an exception. A worker whose connection
to the stores had died in that way would look alive to systemd, and never work again. So every
long-lived task of a node is started here. If it fails, the event loop is told, and the handler in
`service.py` ends the process at once. That is as safe as a crash, and whatever started the node
starts it again.
"""

import asyncio
from collections.abc import Coroutine
from typing import Any, NoReturn

# What the event loop's exception handler is told when a task that was started here has failed.
TASK_FAILED = "a task that this node depends on has failed"

AnyCoroutine = Coroutine[Any, Any, Any]


class TaskEndedError(Exception):
    """A task that should run for as long as its node has returned, or was cancelled by mistake."""


def start_watched(coroutine: AnyCoroutine) -> asyncio.Task[Any]:
    """Starts a task that may return or be cancelled. If it raises an exception, the node ends."""
    task = asyncio.create_task(coroutine)
    task.add_done_callback(_report_failure)
    return task


def _report_failure(task: asyncio.Task[Any]) -> None:
    if not task.cancelled() and (error := task.exception()):
        task.get_loop().call_exception_handler({"message": TASK_FAILED, "exception": error})


async def never_ending(coroutine: AnyCoroutine) -> NoReturn:
    """Runs a coroutine that should go on until its task is cancelled, and raises if it does not.

    A coroutine that awaits someone else's cancelled future ends as if it had been cancelled itself,
    which a TaskGroup takes for normal. Here that is an error too.
    """
    task = asyncio.current_task()
    assert task is not None
    try:
        await coroutine
    except asyncio.CancelledError as error:
        if task.cancelling():
            raise
        raise TaskEndedError(f"{coroutine!r} was cancelled by mistake") from error
    if task.cancelling():
        raise asyncio.CancelledError
    raise TaskEndedError(f"{coroutine!r} has returned")


async def keep_running(*coroutines: AnyCoroutine) -> None:
    """Runs the coroutines side by side until it is cancelled.

    If one ends otherwise, the process exits.
    """
    async with asyncio.TaskGroup() as tasks:
        for coroutine in coroutines:
            tasks.create_task(never_ending(coroutine)).add_done_callback(_report_failure)


async def stop(task: asyncio.Task[Any]) -> None:
    """Cancels a task until it has ended, since a library may swallow the first cancellation."""
    while not task.done():
        task.cancel()
        await asyncio.wait([task], timeout=1)
