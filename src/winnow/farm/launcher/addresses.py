"""How a store finds out that another machine has taken its place.

A replaced machine keeps its name and its secrets, so only its address tells it from its successor.
While the stores are restarted one by one with a new address, each of the two is listed by some.
So a store remembers the addresses that its configuration used to list, and calls them *retired*.
Say that store2 moves from host a to host b:

                                list a    have retired a    list b    have retired b
    the new store2 starts         4             0             0             0
    one other has restarted       3             1             1             0
    three have                    1             3             3             0

Another store is against this one if it has retired this one's address, or if it lists a different
machine that is confirming writes under this name. A store stays out while more of the others are
against it than list it. So a stays out from the third row on, and b waits only while a still does
the work. Nobody is shut out by one store that was given an old configuration by mistake, or because
a machine has merely got another host name.

Two old machines list each other, so a store's favour does not count if its own address was retired
by one of those against. And a store that has never stopped confirming writes may go on while no
successor answers and another store is away, since the others need it in order to restart.
"""

import asyncio
import contextlib
import os
import secrets
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec
from msgspec import structs

from winnow.farm.config import StoreAddress, host_and_port
from winnow.farm.store.calls import Caller, Report


class StoreAddresses:
    """The addresses that one store has retired, and what the other stores say of its own."""

    def __init__(self, own: StoreAddress, caller: Caller, path: Path) -> None:
        self.own = own
        self.retired: frozenset[StoreAddress] = frozenset()
        # Why this store must stay out, or "" if it need not.
        self.objection = ""
        self.is_judged = False
        # The stores that have retired its address, if it has just found that it may stay even so.
        self.overruled: frozenset[str] = frozenset()
        self._caller = caller
        self._listed = caller.access.voters
        self._path = path
        self._instance = secrets.token_hex(8)
        self._aliases = {own}  # the addresses that are known to lead to this very process
        self._instances: dict[str, str] = {}  # by name, as each listed store has last said
        self._saved: frozenset[StoreAddress] = frozenset()
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            self._saved = msgspec.json.decode(path.read_bytes(), type=frozenset[StoreAddress])
        self._retire(self._saved)

    def describe(self, report: Report) -> Report:
        return structs.replace(
            report, listed=self._listed, retired=self.retired, instance=self._instance
        )

    async def judge(self, reports: Mapping[str, Report], is_confirmed: bool = False) -> str:
        """Works out from the stores' reports why this one must stay out. Gives "" if it need not.

        It also learns what the others have retired, so that this outlasts the loss of any disk.
        """
        others = [report for name, report in reports.items() if name != self.own.name]
        self._instances |= {report.name: report.instance for report in others}
        self._retire(address for report in others for address in report.retired)
        places = {
            report.name: address
            for report in others
            for address in report.listed
            if address.name == self.own.name
        }
        rivals = await self._rivals(set(places.values()))
        working = {address for address, report in rivals.items() if report.is_confirmed}
        retirers = frozenset(report.name for report in others if self.own in report.retired)
        in_favour = {name for name, address in places.items() if address in self._aliases}
        against = {name for name in places if name in retirers or places[name] in working}
        against -= in_favour
        in_favour -= {
            address.name
            for name in against
            for address in reports[name].retired.intersection(self._listed)
        }
        is_spare = sum(report.is_confirmed for report in others) == len(self._listed) - 1
        is_needed = is_confirmed and not rivals and not is_spare
        self.is_judged = True
        if len(against) > len(in_favour) and not is_needed:
            place = places[min(against)]
            self.overruled = frozenset()
            self.objection = (
                f"another machine has its place: {min(against)} lists {self.own.name} at"
                f" {host_and_port(place.host, place.ledger_port)} (see docs/operations.md,"
                " Replacing a machine)"
            )
        else:
            self.overruled, self.objection = retirers, ""
        return self.objection

    def may_be_of_an_earlier_release(self, name: str) -> bool:
        """Whether a message under this name may be taken, though its sender's release is too old to
        stay out by itself.

        If the store has moved, the machine that is listed now must have shown such a release.
        """
        has_moved = any(address.name == name for address in self.retired)
        return not has_moved or self._instances.get(name) == ""

    async def save(self) -> None:
        """Writes down every address that it knows, for a later start with another configuration."""
        known = self.retired.union(self._listed)
        if known != self._saved:
            # A disk that cannot be written is reported elsewhere, and this is tried again.
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._write, known)
                self._saved = known

    async def _rivals(self, places: set[StoreAddress]) -> dict[StoreAddress, Report]:
        """The reports of the other stores of this name that answer at these addresses."""
        rivals = {}
        for address in places - self._aliases:
            report = await self._caller.report(address)
            if report is not None and report.instance == self._instance:
                self._aliases.add(address)
            elif report is not None:
                rivals[address] = report
        return rivals

    def _retire(self, addresses: Iterable[StoreAddress]) -> None:
        self.retired = self.retired.union(addresses).difference(self._listed)

    def _write(self, known: frozenset[StoreAddress]) -> None:
        draft = self._path.with_suffix(".new")
        with draft.open("wb") as stream:
            stream.write(msgspec.json.encode(known))
            stream.flush()
            os.fsync(stream.fileno())
        draft.replace(self._path)
