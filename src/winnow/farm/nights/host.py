"""What a night's duties need from the coordinator at which they run."""

import asyncio
from collections.abc import Coroutine
from typing import Any, Protocol

from winnow.farm.bugs.service import Triage
from winnow.farm.dispatch.dispatcher import Dispatcher
from winnow.farm.intake.desk import Frontend
from winnow.farm.intake.packs import Packs
from winnow.farm.nights.leading import Nights
from winnow.farm.records.catalog import Catalog
from winnow.farm.scheduling.backlog import Backlog
from winnow.farm.scheduling.census import Census
from winnow.farm.scheduling.peers import Peers
from winnow.farm.storage.access.interface import Storage


class NightHost(Protocol):
    session: str
    storage: Storage
    catalog: Catalog
    triage: Triage
    backlog: Backlog
    census: Census
    dispatcher: Dispatcher
    frontend: Frontend
    packs: Packs
    nights: Nights
    peers: Peers

    @property
    def is_current(self) -> bool: ...

    def looks_after(self, night_id: str) -> bool: ...

    def homes(self) -> list[str]: ...

    def spawn(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]: ...
