"""Posts the news of each new bug, once it has a result.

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
from winnow.farm.triage.records import Bug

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
        triage, went_well = self._coordinator.triage, True
        for bug in self._due():
            await triage.refresh()
            if bug not in self._due():
                continue
            if bug in self._accepted or await self._post(triage.bug(bug)):
                self._accepted.add(bug)
                await triage.note_announced(bug, self._coordinator.session)
            else:
                went_well = False
        return went_well

    def _due(self) -> list[str]:
        coordinator = self._coordinator
        if not coordinator.peers.has_settled(asyncio.get_running_loop().time()):
            return []
        present = coordinator.present()
        bugs = coordinator.triage.sorter.unannounced()
        return [bug for bug in bugs if present and home_of(bug, present) == coordinator.session]

    async def _post(self, bug: Bug) -> bool:
        url = f"{self._address}/bugs/{bug.bug}"
        text = f"New bug in {bug.target}, {bug.invariant}: {bug.shape}. {bug.symptom}"
        # A chat service would take "<!channel>" from a controller's log for markup.
        text = text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;")
        body = msgspec.json.encode(
            {"event": "new-bug", "text": f"{text} {url}", "url": url, "bug": bug}
        )
        headers = {"Content-Type": "application/json", "Idempotency-Key": bug.bug}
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
