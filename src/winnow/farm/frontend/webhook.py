"""Posts to the configured webhook when a bug is first minimized, is fixed, or comes back, and
if the operator wants that, when a night has its verdict.

An announcement is sent first and recorded as sent afterwards. So a crash between the two sends it
twice, and never loses it. Otherwise it is sent once, because only one coordinator is responsible
for each bug.
"""

import asyncio
import hashlib
import hmac
import logging
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from html import escape
from http.cookiejar import DefaultCookiePolicy
from typing import Any

import httpx
import msgspec

from winnow.farm.bugs.records import Bug, News
from winnow.farm.config import Webhook
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.model.jobs import Job
from winnow.farm.runtime.outside import settings_to_reach
from winnow.farm.scheduling.peers import home_of
from winnow.farm.storage.access.interface import StoreError
from winnow.trace.errors import BadInputError

logger = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0
LONGEST_PAUSE_S = 60.0
POST_WITHIN_S = 10.0
NIGHTS_ARE_NEWS_FOR_S = 7 * 86_400


async def keep_announcing(coordinator: Coordinator, webhook: Webhook, address: str) -> None:
    """Runs until it is cancelled. `address` is the URL of this coordinator's pages."""
    pause_s = LOOK_EVERY_S
    accepted: set[str] = set()  # the keys of what was sent, even if the ledger does not say so yet
    async with httpx.AsyncClient(**await _once_reachable(webhook)) as http:
        # A cookie that cannot be sent back would stop every later post.
        http.cookies.jar.set_policy(DefaultCookiePolicy(allowed_domains=[]))
        while True:
            await asyncio.sleep(pause_s)
            try:
                post = partial(_post, http, webhook, address)
                went_well = await _announce(coordinator, post, accepted)
                if webhook.nights:
                    went_well &= await _announce_nights(coordinator, http, webhook, address)
            except StoreError as error:
                logger.warning("the webhook must wait: %s", error)
                went_well = False
            except Exception:
                logger.exception("the webhook's news could not be worked out")
                went_well = False
            pause_s = LOOK_EVERY_S if went_well else min(2 * pause_s, LONGEST_PAUSE_S)


async def _once_reachable(webhook: Webhook) -> dict[str, Any]:
    """A wrong setting of the machine holds up the news, and not the coordinator's other work."""
    while True:
        try:
            return settings_to_reach(webhook.url)
        except BadInputError as error:
            logger.error("the webhook must wait: %s", error)
        await asyncio.sleep(LONGEST_PAUSE_S)


async def _announce(
    coordinator: Coordinator, post: Callable[[News, Bug], Awaitable[bool]], accepted: set[str]
) -> bool:
    """Posts the announcements of bugs that are due. Returns False if the webhook refused any."""
    await coordinator.triage.refresh()  # another coordinator may have recorded a check
    held_up: set[str] = set()  # a bug's later news must not overtake its earlier news
    for team, news in _due(coordinator):
        triage = coordinator.triage.of(team)
        await triage.refresh()
        if news.bug in held_up or (team, news) not in _due(coordinator):
            continue
        if news.key in accepted or await post(news, triage.bug(news.bug)):
            accepted.add(news.key)
            await triage.note_announced(news, coordinator.session)
        else:
            held_up.add(news.bug)
    return not held_up


def _due(coordinator: Coordinator) -> list[tuple[str, News]]:
    """The announcements yet to be sent, for the bugs that this coordinator is responsible for."""
    if not coordinator.peers.has_settled(asyncio.get_running_loop().time()):
        return []
    homes = coordinator.homes()
    return [
        (triage.team, news)
        for triage in coordinator.triage.of_all()
        for news in triage.sorter.news()
        if home_of(news.bug, homes) == coordinator.session
    ]


async def _post(
    http: httpx.AsyncClient, webhook: Webhook, address: str, news: News, bug: Bug
) -> bool:
    """Posts one announcement about a bug to the webhook. Returns True if that accepted it."""
    told = {"event": news.event, "url": f"{address}/bugs/{bug.bug}", "bug": bug}
    return await _send(http, webhook, news.key, _in_words(news, bug), told)


async def _announce_nights(
    coordinator: Coordinator, http: httpx.AsyncClient, webhook: Webhook, address: str
) -> bool:
    """Posts each recent night's verdict, and again if it changes. False if any was refused."""

    def noted(before: tuple[str, ...], posted: tuple[str, ...], announced: str, job: Job) -> Job:
        is_as_read = job.night and job.night.posted == before
        return job.with_night(posted=posted, announced=announced) if is_as_read else job

    if not coordinator.peers.has_settled(asyncio.get_running_loop().time()):
        return True
    went_well, since_unix_s = True, coordinator.storage.ledger.unix_s() - NIGHTS_ARE_NEWS_FOR_S
    for job in coordinator.catalog.nights():
        verdict = job.verdict
        if not (verdict and job.night) or verdict.name == job.night.announced:
            continue
        is_ours = home_of(job.job, coordinator.homes()) == coordinator.session
        if not is_ours or (job.ended_unix_s or 0) < since_unix_s:
            continue
        posted = job.night.posted
        if posted[-1:] != (verdict.name,):  # a verdict may return, and is then no copy of itself
            before, posted = posted, (*posted, verdict.name)
            job = await coordinator.catalog.update(job.job, partial(noted, before, posted, ""))
            if job.night is None or job.night.posted != posted:
                continue
        key = f"{job.job}-{verdict.name}" + (f"-{len(posted)}" if len(posted) > 1 else "")
        text = f"Night of {job.target}, build {job.build}. {verdict.headline}"
        url = f"{address}/jobs/{job.job}"
        told = {"event": "night", "url": url, "job": job.job, "verdict": verdict}
        if await _send(http, webhook, key, text, told):
            await coordinator.catalog.update(job.job, partial(noted, posted, posted, verdict.name))
        else:
            went_well = False
    return went_well


async def _send(
    http: httpx.AsyncClient, webhook: Webhook, key: str, text: str, told: Mapping[str, object]
) -> bool:
    # A chat service would take "<!channel>" from a controller's log for markup.
    body = msgspec.json.encode({**told, "text": f"{escape(text, quote=False)} {told['url']}"})
    headers = {"Content-Type": "application/json", "Idempotency-Key": key}
    if secret := webhook.secret:
        signature = hmac.new(secret.encode(), body, hashlib.sha256).hexdigest()
        headers["X-Winnow-Signature"] = f"sha256={signature}"
    try:
        async with (
            asyncio.timeout(POST_WITHIN_S),
            http.stream("POST", webhook.url, content=body, headers=headers, timeout=None) as reply,
        ):
            complaint = "" if reply.is_success else f"status {reply.status_code}"
    except Exception as error:  # httpx lets errors of TLS and of encodings through as they are
        complaint = type(error).__name__  # the URL may be a secret, so it is not logged
    if complaint:
        logger.warning("the webhook did not take %s: %s", key, complaint)
    return not complaint


def _in_words(news: News, bug: Bug) -> str:
    what = f"{bug.target}, {bug.invariant}: {bug.name}."
    if news.event == "new-bug":
        return f"New bug in {what} {bug.symptom}"
    where = f" in build {news.build}" if news.build else ""
    return f"{'Fixed' if news.event == 'fixed' else 'Came back'}{where} of {what}"
