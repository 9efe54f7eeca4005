"""Posts the news of each new bug once it has a result, of each fix, and of each bug that is back.

The news is sent first and noted in the ledger after, so a crash between the two sends it twice and
never loses it. Each bug has one coordinator that speaks for it, so otherwise it is sent once.
"""

import asyncio
import hashlib
import hmac
import logging

import httpx
import msgspec

from winnow.farm.config import Webhook
from winnow.farm.coordinator.admission import home_of
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.store.interface import StoreError
from winnow.farm.triage.records import Bug, News

logger = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0
LONGEST_PAUSE_S = 60.0
POST_WITHIN_S = 10.0


async def keep_announcing(coordinator: Coordinator, webhook: Webhook, address: str) -> None:
    """`address` is where this coordinator serves its pages."""
    pause_s = LOOK_EVERY_S
    async with httpx.AsyncClient() as http:
        announcer = _Announcer(coordinator, webhook, address, http)
        while True:
            await asyncio.sleep(pause_s)
            try:
                went_well = await announcer.announce()
            except StoreError as error:
                logger.warning("the webhook must wait: %s", error)
                went_well = False
            pause_s = LOOK_EVERY_S if went_well else min(2 * pause_s, LONGEST_PAUSE_S)


class _Announcer:
    def __init__(
        self, coordinator: Coordinator, webhook: Webhook, address: str, http: httpx.AsyncClient
    ) -> None:
        self._coordinator = coordinator
        self._webhook = webhook
        self._address = address
        self._http = http
        self._accepted: set[str] = set()

    async def announce(self) -> bool:
        triage = self._coordinator.triage
        await triage.refresh()  # another coordinator may have recorded a check
        held_up: set[str] = set()  # a bug's later news must not overtake its earlier
        for news in self._due():
            await triage.refresh()
            if news.bug in held_up or news not in self._due():
                continue
            if news.key in self._accepted or await self._post(news, triage.bug(news.bug)):
                self._accepted.add(news.key)
                await triage.note_announced(news, self._coordinator.session)
            else:
                held_up.add(news.bug)
        return not held_up

    def _due(self) -> list[News]:
        coordinator = self._coordinator
        if not coordinator.peers.has_settled(asyncio.get_running_loop().time()):
            return []
        present = coordinator.present()
        news = coordinator.triage.sorter.news() if present else []
        return [each for each in news if home_of(each.bug, present) == coordinator.session]

    async def _post(self, news: News, bug: Bug) -> bool:
        url = f"{self._address}/bugs/{bug.bug}"
        text = _in_words(news, bug)
        # A chat service would take "<!channel>" from a controller's log for markup.
        text = text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;")
        body = msgspec.json.encode(
            {"event": news.event, "text": f"{text} {url}", "url": url, "bug": bug}
        )
        headers = {"Content-Type": "application/json", "Idempotency-Key": news.key}
        if secret := self._webhook.secret:
            signature = hmac.new(secret.encode(), body, hashlib.sha256).hexdigest()
            headers["X-Winnow-Signature"] = f"sha256={signature}"
        try:
            async with (
                asyncio.timeout(POST_WITHIN_S),
                self._http.stream(
                    "POST", self._webhook.url, content=body, headers=headers
                ) as reply,
            ):
                complaint = "" if reply.is_success else f"status {reply.status_code}"
        except (httpx.HTTPError, httpx.InvalidURL, TimeoutError) as error:
            complaint = type(error).__name__  # the URL may be a secret, so it is not logged
        if complaint:
            logger.warning("the webhook did not take bug %s: %s", bug.bug, complaint)
        return not complaint


def _in_words(news: News, bug: Bug) -> str:
    what = f"{bug.target}, {bug.invariant}: {bug.name}."
    if news.event == "new-bug":
        return f"New bug in {what} {bug.symptom}"
    where = f" in build {news.build}" if news.build else ""
    return f"{'Fixed' if news.event == 'fixed' else 'Came back'}{where} of {what}"
