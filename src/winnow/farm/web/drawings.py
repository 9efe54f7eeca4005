"""The costly parts of pages. Each is drawn once, however many readers ask for it."""

import asyncio
import logging
import time
from collections import OrderedDict
from collections.abc import Callable, Coroutine, Hashable
from typing import Any

from markupsafe import Markup

from winnow.farm.coordinator.node import Coordinator
from winnow.farm.jobs import Job
from winnow.farm.store.interface import NoSuchBlobError
from winnow.farm.web.chart import BOTTOM, LEFT, RIGHT, TOP, chart_of
from winnow.farm.web.html import templates
from winnow.report.page.explanation import decode_explanation

logger = logging.getLogger(__name__)

KEPT = 200
REDRAW_EVERY_S = 2.0
# Readers must not crowd out the coordinator's real work.
DRAWN_AT_ONCE = 4


class Drawings:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._kept: OrderedDict[Hashable, asyncio.Task[Markup]] = OrderedDict()
        self._drawing = asyncio.Semaphore(DRAWN_AT_ONCE)

    async def explanation(self, job: Job, bug: str) -> Markup:
        """Empty if the job's result has none that can be shown."""

        async def draw() -> Markup:
            try:
                data = await self._coordinator.storage.blobs.get(job.explanation or "")
            except NoSuchBlobError:
                return Markup()
            return await asyncio.to_thread(_explanation, data, job, bug)

        return (
            await self._once((job.explanation, job.job, bug), draw) if job.explanation else Markup()
        )

    async def search(self, job: Job) -> Markup:
        async def draw() -> Markup:
            history = await self._coordinator.frontend.history(job)
            chart = chart_of(job, history, self._coordinator.storage.ledger.unix_s())
            template = templates.get_template("search.html")
            box = (LEFT, RIGHT, TOP, BOTTOM)
            return Markup(template.render(chart=chart, history=history, job=job, box=box))

        moment = time.monotonic() // REDRAW_EVERY_S if job.is_open else None
        return await self._once((job.job, job.result, moment), draw)

    async def _once(self, key: Hashable, draw: Callable[[], Coroutine[Any, Any, Markup]]) -> Markup:
        async def when_free() -> Markup:
            async with self._drawing:
                return await draw()

        def forget_failure(task: asyncio.Task[Markup]) -> None:
            if task.cancelled() or task.exception():
                self._kept.pop(key, None)

        if key not in self._kept:
            self._kept[key] = asyncio.create_task(when_free())
            self._kept[key].add_done_callback(forget_failure)
        self._kept.move_to_end(key)
        while len(self._kept) > KEPT:
            self._kept.popitem(last=False)
        return await asyncio.shield(self._kept[key])


def _explanation(data: bytes, job: Job, bug: str) -> Markup:
    told = decode_explanation(data)
    if told is None:
        return Markup()
    file_name = f"{bug}.trace"
    fetch_command = f"winnow fetch {job.job} -o {file_name}"
    try:
        return Markup(
            templates.get_template("explanation.html").render(
                told=told, file_name=file_name, fetch_command=fetch_command, bug_id=bug
            )
        )
    except Exception:
        # It was made beside the controller's own code, so its numbers may be anything.
        logger.exception("the explanation of job %s makes no sense", job.job)
        return Markup()
