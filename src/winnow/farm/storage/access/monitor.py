"""What a coordinator knows of the stores: their health, their time, and how far their log is.

Their health lets it refuse new work quickly, and say why. No promise rests on that.

The highest version of the replicated log that it has seen is called its floor. It keeps that on its
own disk, so that it notices if three or more stores lose writes together. They may have written
as much anew before it asks again, so it also keeps a *landmark*: the latest append that it has read
or written. A ledger that still has that one has all that came before it too.
"""

import asyncio
import contextlib
import logging
import time
import zlib
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple, NoReturn

from winnow.farm.config import COPIES, Access
from winnow.farm.runtime.tasks import keep_running
from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.calls import Caller, Head, Report, Write
from winnow.farm.storage.access.clock import FarmClock
from winnow.farm.storage.access.interface import Health, StoreHealth, UnavailableError

ASK_EVERY_S = 0.25
ASK_THE_SERVING_EVERY_S = 0.5
ASK_OTHERS_EVERY_S = 0.75  # those that do not vote, of which a large farm has many
# After this long without an answer, a store counts as unreachable.
FRESH_S = 2.0
FLOOR_FILES = "ledger-floor"  # each name goes on with a farm's id
# No version of the ledger reaches this. A coordinator that finds writes missing raises its floor to
# it, and so refuses all work until an operator starts a new epoch.
_OUT_OF_REACH = 2**62

logger = logging.getLogger(__name__)


class Landmark(NamedTuple):
    """Tells one append from any other that is later given the same version."""

    version: int
    log: str
    id_checksum: int

    @classmethod
    def of(cls, version: int, write: Write) -> "Landmark":
        return cls(version, write.log, zlib.crc32(write.write_id.encode()))


class StoreMonitor:
    def __init__(self, caller: Caller, folder: Path) -> None:
        self.clock = FarmClock()
        self._caller = caller
        self._heard: dict[str, tuple[float, Report]] = {}
        self._asked_at_s: dict[str, float] = {}  # when each store last answered, or failed to
        self._path = folder / f"{FLOOR_FILES}-{caller.access.farm_id}"
        self._floor = (0, 0)  # a decree and a version
        self.landmark: Landmark | None = None
        with contextlib.suppress(OSError, ValueError):
            decree, version, *landmark, checksum = self._path.read_text().split()
            if int(checksum) == zlib.crc32(" ".join((decree, version, *landmark)).encode()):
                self._floor = (int(decree), int(version))
                if landmark:
                    self.landmark = Landmark(int(landmark[0]), landmark[1], int(landmark[2]))

    async def run(self) -> None:
        await keep_running(self._keep_saving(), self._caller.for_each_store(self._keep_asking))

    def reports(self) -> dict[str, Report]:
        since_s = time.monotonic() - FRESH_S
        heard = sorted(self._heard.items())
        return {name: report for name, (at_s, report) in heard if at_s > since_s}

    @property
    def has_asked_all(self) -> bool:
        """Whether every voter has lately had its chance. At the start, and after a pause of this
        process, one that it has not heard from may only be about to answer.
        """
        since_s, voters = time.monotonic() - FRESH_S, self._caller.access.voters
        return all(self._asked_at_s.get(store.name, since_s) > since_s for store in voters)

    def floor(self) -> tuple[int, int]:
        """The furthest point of the replicated log that this coordinator has seen.

        It is a pair: a number that rises when an operator forces a restart or restores a backup,
        and the log's version. A later answer below it means that the stores have lost writes.
        """
        return self._floor

    def saw(self, head: Head, floor_when_asked: tuple[int, int]) -> None:
        """Notes how far the replicated log had got in a store's answer.

        Raises UnavailableError if that is short of what had been seen before the request, since the
        stores have then lost writes that they acknowledged.
        """
        position = (head.epoch.decree, head.version)
        if position < floor_when_asked:
            self.refuse_the_stores()
        if head.epoch.decree > self._floor[0]:
            self.landmark = None  # The operator may have given it up.
        self._floor = max(self._floor, position)

    def saw_append(self, version: int, write: Write) -> None:
        if self.landmark is None or version > self.landmark.version:
            self.landmark = Landmark.of(version, write)

    def refuse_the_stores(self) -> NoReturn:
        """Notes that the stores have lost writes, and raises UnavailableError."""
        self._floor = (self._floor[0], _OUT_OF_REACH)
        raise UnavailableError(_GONE_BACK)

    def lack_of_ledger(self) -> str | None:
        """Why the farm's replicated log cannot be used now, such as a lack of quorum.

        None if it can.
        """
        if self._floor[1] == _OUT_OF_REACH:
            return _GONE_BACK
        voters, reports = [store.name for store in self._caller.access.voters], self.reports()
        serving = [name for name in voters if name in reports and reports[name].is_serving]
        if len(serving) >= (quorum := self._caller.access.quorum):
            return None
        absent = ", ".join(name for name in voters if name not in reports)
        return (
            f"no storage quorum: {len(serving)} of {len(voters)} stores are serving, and {quorum}"
            f" are needed{f'; waiting for {absent}' if absent else ''}"
        )

    def lack_of_room(self) -> str | None:
        return lack_of_room(self._caller.access, self.reports())

    def _lack_of_blob_servers(self) -> str | None:
        count = sum(report.takes_blobs for report in self.reports().values())
        if self._caller.access.has_bucket:
            return None if count else "no store can reach the bucket"
        if count < COPIES:
            return f"no storage quorum: {count} stores can save a trace, and {COPIES} are needed"
        # A quorum of the voters' blob servers must confirm which machines are the farm's stores.
        access, reports = self._caller.access, self.reports()
        count = sum(
            each.name in reports and reports[each.name].takes_blobs for each in access.voters
        )
        if count < access.quorum:
            return f"no storage quorum: {count} voters take traces, and {access.quorum} are needed"
        return None

    def health(self) -> Health:
        reports = self.reports()
        stores = tuple(
            StoreHealth(report.name, report.shown_state, self._detail_of(report), report.free_bytes)
            if (report := reports.get(store.name))
            else StoreHealth(store.name, "unreachable")
            for store in self._caller.access.stores
        )
        refusal = self.lack_of_room() or self.lack_of_ledger() or self._lack_of_blob_servers()
        return Health(refusal, stores)

    def _detail_of(self, report: Report) -> str:
        return "; ".join(filter(None, (report.detail, self.clock.complaint_about(report.name))))

    async def _keep_asking(self, name: str) -> None:
        while True:
            # A store that only the file lists is not asked until the others know of it.
            store = next((it for it in self._caller.members.stores if it.name == name), None)
            asked_s = time.monotonic()
            report = await self._caller.report(store) if store else None
            if store and report:
                self._heard[store.name] = (time.monotonic(), report)
                if report.unix_s is not None and store in self._caller.access.voters:
                    self.clock.hear(store.name, report.unix_s, asked_s, time.monotonic())
            if time.monotonic() - asked_s < FRESH_S:  # only a pause makes a call take longer
                self._asked_at_s[name] = time.monotonic()
            pause_s = ASK_THE_SERVING_EVERY_S if report and report.is_serving else ASK_EVERY_S
            is_voter = store in self._caller.access.voters
            await next_tick(pause_s if is_voter else ASK_OTHERS_EVERY_S)

    async def _keep_saving(self) -> None:
        """Keeps the furthest version of the replicated log that has been seen in a file on this
        machine.

        That lets the coordinator notice lost writes even after a restart. The file is not synced,
        since its loss only weakens that check.
        """
        saved = self._as_text()
        while True:
            await next_tick(ASK_EVERY_S)
            if (text := self._as_text()) != saved:
                try:
                    await asyncio.to_thread(self._save, text)
                    saved = text
                except OSError as error:
                    logger.warning("%s cannot be written: %s", self._path, error)
                    await asyncio.sleep(10)

    def _as_text(self) -> str:
        return " ".join(map(str, (*self._floor, *(self.landmark or ()))))

    def _save(self, text: str) -> None:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._path.write_text(f"{text} {zlib.crc32(text.encode())}\n")


def lack_of_room(access: Access, reports: Mapping[str, Report]) -> str | None:
    """Why new work must be refused for want of disk space, or None if there is room."""
    voters = [reports[store.name] for store in access.voters if store.name in reports]
    # Blobs may take half of the reserve. The ledger may grow into a further quarter, so that voters
    # that are full of blobs go on once added stores take the new ones.
    needs = [(voters, 0.25, access.quorum)]
    if not access.has_bucket:
        needs.append(([*reports.values()], 1, COPIES))
    for stores, share, least in needs:
        full = [each for each in stores if each.free_bytes < each.reserve_bytes * share]
        if full and len(stores) - len(full) < least:
            return (
                f"the disk of {full[0].name} is nearly full ({full[0].free_bytes // 2**20} MiB"
                " free): make room, or set a retention"
            )
    return None


_GONE_BACK = (
    "the stores have gone back in time: they have forgotten writes that they acknowledged (see"
    " docs/operations.md, When the farm waits)"
)
