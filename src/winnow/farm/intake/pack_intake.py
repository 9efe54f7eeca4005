"""Takes in the failing traces of a flooded night, which workers' machines hand in as packs.

A machine seldom has more than one trace at a time, and a blob for each would overwhelm the stores.
So a small pack comes within its message, and all those that arrive during one upload are saved
together by the next. No machine gets its answer before the night's log names the saved pack.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from winnow.farm.messages import Found, machine_of
from winnow.farm.model.jobs import finding_id_for
from winnow.farm.packs.file import (
    MOST_HEAD_BYTES,
    MOST_TRACES,
    Looks,
    PackHead,
    fetch_head,
    head_of,
    make_pack,
    traces_in,
)
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.digest_set import DIGEST_BYTES
from winnow.farm.records.night_log import REPEATED, NightLog, PackSaved
from winnow.farm.records.shared_read import SharedRead
from winnow.farm.storage.access.interface import Storage
from winnow.farm.storage.machines.shares import DiskQuotas
from winnow.trace.errors import BadInputError

# The stores cannot charge a machine for what a coordinator saves for it. So that has a quota here,
# which is this part of the stores' own. Beyond it, the machine must upload its packs itself.
_SHARE_OF_A_QUOTA = 0.1


@dataclass(frozen=True)
class _Enclosed:
    machine: str
    failures: list[tuple[bytes, Looks]]
    size_bytes: int


class PackIntake:
    def __init__(
        self, storage: Storage, catalog: Catalog, log_of: Callable[[str], NightLog]
    ) -> None:
        self._storage = storage
        self._catalog = catalog
        self._log_of = log_of
        self._quotas = DiskQuotas()
        self._gathered: dict[str, list[_Enclosed]] = defaultdict(list)  # these two by night
        self._uploads: dict[str, SharedRead] = {}

    async def take(self, found: Found) -> None:
        """Returns once the pack's traces are saved and in the night's log. It is safe to repeat."""
        machine = machine_of(found.worker)
        if found.enclosed:
            await self._take_enclosed(found.campaign, found.enclosed, machine)
        else:
            await self._take_uploaded(found.campaign, found.trace, machine)

    async def _take_uploaded(self, night: str, pack: str, machine: str) -> None:
        await self._storage.require_writable()
        head = await fetch_head(pack, self._storage.blobs)
        await self._require_night(night, head)
        await self._record(pack, head, [machine] * len(head.traces))

    async def _take_enclosed(self, night: str, pack: bytes, machine: str) -> None:
        await self._require_night(night, head_of(pack))
        failures = [(trace, packed.looks) for packed, trace in traces_in(pack)]
        if not all(trace for trace, _ in failures):
            raise BadInputError("the pack is cut short")
        stores = self._storage.health().stores
        free_bytes = min((each.free_bytes for each in stores if each.free_bytes), default=2**40)
        try:
            with self._quotas.charging(machine, len(pack), int(_SHARE_OF_A_QUOTA * free_bytes)):
                self._gathered[night].append(_Enclosed(machine, failures, len(pack)))
        except OSError as error:
            raise BadInputError("this machine must upload its further packs itself") from error
        await self._uploads[night].join()

    async def _require_night(self, night_id: str, head: PackHead) -> None:
        if night_id not in self._uploads:
            await self._catalog.refresh()
            night = self._catalog.get(night_id)
            if night and night.night and night.night.is_timed:
                upload = SharedRead(partial(self._save_gathered, night_id))
                self._uploads.setdefault(night_id, upload)
        if night_id not in self._uploads or head.night != night_id:
            raise BadInputError("the farm has no night that could have found it")

    async def _save_gathered(self, night: str) -> None:
        gathered = self._gathered.pop(night)
        if self._storage.health().refusal:
            await self._storage.require_writable()
        await asyncio.gather(*(self._save(night, some) for some in _packfuls_of(gathered)))

    async def _save(self, night: str, parts: list[_Enclosed]) -> None:
        failures = [failure for part in parts for failure in part.failures]
        data = await asyncio.to_thread(make_pack, night, failures)
        finders = [part.machine for part in parts for _ in part.failures]
        await self._record(await self._storage.blobs.put(data), head_of(data), finders)

    async def _record(self, pack: str, head: PackHead, finders: Sequence[str]) -> None:
        # A machine that is back with an old disk may pack a trace that it has handed in by itself.
        failures = tuple(
            REPEATED
            if self._catalog.get(finding_id_for(each.trace))
            else (bytes.fromhex(each.looks.failure_class), bytes.fromhex(each.trace)[:DIGEST_BYTES])
            for each in head.traces
        )
        saved = PackSaved(pack, tuple(finders), self._storage.ledger.unix_s(), failures)
        await self._log_of(head.night).add(saved)


def _packfuls_of(gathered: list[_Enclosed]) -> Iterator[list[_Enclosed]]:
    parts, traces, size_bytes = list[_Enclosed](), 0, 0
    for each in gathered:
        traces, size_bytes = traces + len(each.failures), size_bytes + each.size_bytes
        if traces > MOST_TRACES or size_bytes > MOST_HEAD_BYTES // 2:
            yield parts
            parts, traces, size_bytes = [], len(each.failures), each.size_bytes
        parts.append(each)
    yield parts
