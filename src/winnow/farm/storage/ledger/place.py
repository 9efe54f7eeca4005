"""Keeps one store's list of the farm's stores up to date, and tells whether it is still on it.

Nothing that the ledger promises rests on a replaced machine's finding that out. A vote is only ever
an answer to a call that names the machine's identity, and nobody makes such a call any longer.
"""

import asyncio
import contextlib
import logging
import secrets
import signal
from pathlib import Path

from winnow.farm.config import StoreAddress, host_and_port
from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.calls import Caller, Report
from winnow.farm.storage.access.members import is_at, save_members, saved_members

ASK_EVERY_S = 1.0

logger = logging.getLogger(__name__)


class StorePlace:
    def __init__(self, own: StoreAddress, caller: Caller, folder: Path) -> None:
        self.own = own
        self.process = secrets.token_hex(8)
        self.has_asked = False
        self.reports: dict[str, Report] = {}  # the voters' last
        self._caller = caller
        self._folder = folder
        self._saving = asyncio.Lock()
        self._is_a_double = False  # the address that it is listed at leads to another machine
        caller.is_a_store = True
        caller.learn(caller.members.merged_with(saved_members(folder, caller.access.farm_id)))

    @property
    def objection(self) -> str:
        """Why this machine must stay out, or "" if it need not."""
        if self.own.name in self._caller.members.removed:
            return f"{self.own.name} has been removed from the farm, and its name is not used again"
        listed = self._caller.members.named(self.own.name)
        if listed.identity == self.own.identity and not self._is_a_double:
            return ""
        if self._caller.members.has_moved_from(self.own):
            return why_it_is_left_behind(listed)
        return (
            f"another machine has its place: incarnation {listed.incarnation} of {listed.name} is"
            f" at {host_and_port(listed.host, listed.ledger_port)} (see docs/operations.md,"
            " Replacing a machine)"
        )

    @property
    def is_a_voter(self) -> bool:
        return self._caller.members.lists(self.own) and not self._is_a_double

    @property
    def _has_missed_its_own_return(self) -> bool:
        """Whether the record has this store at this host, under the identity of a later move."""
        members = self._caller.members
        if not members.has_issued(self.own):
            return False
        listed = members.named(self.own.name)
        return len(listed.former_hosts) > len(self.own.former_hosts) and is_at(listed, self.own)

    def may_serve(self) -> bool:
        return self.has_asked and not self.objection

    async def check_its_address(self) -> None:
        """An old machine that is given its successor's file has that one's identity too."""
        if (report := await self._caller.report(self.own)) and report.process:
            self._is_a_double = report.process != self.process

    async def run(self) -> None:
        """Keeps asking the voters for their reports, by which both sides learn the later list."""
        while True:
            self.reports = await self._caller.reports(self._caller.members.voters)
            # A disk that cannot be written is reported elsewhere, and this is tried again.
            with contextlib.suppress(OSError):
                await self.save()
                if self._has_missed_its_own_return:
                    logger.warning("its disk is from before it moved away and back")
                    signal.raise_signal(signal.SIGTERM)  # the watchdog starts it again
            self.has_asked = True
            await asyncio.gather(next_tick(ASK_EVERY_S), self.check_its_address())

    async def save(self) -> None:
        def write_if_changed() -> None:
            farm_id, members = self._caller.access.farm_id, self._caller.members
            if members.has_moved_from(self.own):
                # Otherwise its next start would look like a move back from the other host.
                members = members.with_the_member(self.own)
            if saved_members(self._folder, farm_id) != members:
                save_members(self._folder, farm_id, members)

        async with self._saving:
            await asyncio.to_thread(write_if_changed)


def why_it_is_left_behind(recorded: StoreAddress) -> str:
    return (
        f"{recorded.name} has moved to {recorded.host}, and this machine has been left behind (to"
        f" use it again, run `winnow configure --replace-store {recorded.name}`)"
    )
