"""The parts of pages that are slow to make. Each is made once, and then kept for all readers."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Hashable

from markupsafe import Markup

from winnow.farm.frontend.api.common import Context
from winnow.farm.frontend.web.chart import BOTTOM, LEFT, RIGHT, TOP, chart_of
from winnow.farm.frontend.web.html import templates
from winnow.farm.model.jobs import Job
from winnow.farm.storage.access.interface import NoSuchBlobError
from winnow.report.page.explanation import decode_explanation

logger = logging.getLogger(__name__)

KEPT = 200
REDRAW_EVERY_S = 2.0


async def explanation_of(farm: Context, job: Job, bug: str, name: str) -> Markup:
    """The part of a page that explains the job's result. Empty if there is none to show.

    `name` is that of the file which the page offers, less its suffix.
    """

    async def draw() -> Markup:
        try:
            data = await farm.storage.blobs.get(job.explanation or "")
        except NoSuchBlobError:
            return Markup()
        return await asyncio.to_thread(_explanation, data, job, bug, name)

    key = job.explanation, job.job, bug, name
    return await _once(farm, key, draw) if job.explanation else Markup()


async def search_of(farm: Context, job: Job) -> Markup:
    """The chart of the job's replays, and the table of its results."""

    async def draw() -> Markup:
        history = await farm.frontend.history(job)
        chart = chart_of(job, history, farm.storage.ledger.unix_s())
        template, box = templates.get_template("search.html"), (LEFT, RIGHT, TOP, BOTTOM)
        return Markup(template.render(chart=chart, history=history, job=job, box=box))

    moment = time.monotonic() // REDRAW_EVERY_S if job.is_open else None
    return await _once(farm, (job.job, job.result, moment), draw)


async def summary_of(farm: Context, night: Job) -> Markup:
    """Says whether a night that has ended passed, on which build, and which bugs are new."""

    async def draw() -> Markup:
        report = await farm.coordinator.nights.report(night)
        return Markup(templates.get_template("last_night.html").render(report=report))

    return await _once(farm, (night.job, night.version, time.monotonic() // REDRAW_EVERY_S), draw)


async def _once(farm: Context, key: Hashable, draw: Callable[[], Awaitable[Markup]]) -> Markup:
    """Gives the HTML that `draw` makes, from the cache if it has recently been made for this
    key."""

    async def when_free() -> Markup:
        async with farm.drawing_slots:
            return await draw()

    drawing = farm.drawings.pop(key, None)
    if drawing is None or (drawing.done() and drawing.exception()):
        drawing = asyncio.create_task(when_free())
    farm.drawings[key] = drawing
    if len(farm.drawings) > KEPT:
        del farm.drawings[next(iter(farm.drawings))]
    return await asyncio.shield(drawing)


def _explanation(data: bytes, job: Job, bug: str, name: str) -> Markup:
    told = decode_explanation(data)
    if told is None:
        return Markup()
    file_name = f"{name}.trace"
    values = {"file_name": file_name, "fetch_command": f"winnow fetch {job.job} -o {file_name}"}
    try:
        template = templates.get_template("explanation.html")
        return Markup(template.render(values, told=told, bug_id=bug))
    except Exception:
        # The data comes from a sandbox in which the controller ran too, so it cannot be trusted.
        logger.exception("the explanation of job %s makes no sense", job.job)
        return Markup()
