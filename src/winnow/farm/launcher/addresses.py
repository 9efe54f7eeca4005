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
by one of those against. And a store that has never lost touch with a quorum may go on while no
successor answers and another store is away, since the others need it in order to restart.

A store may move back to a retired address, and the others may need its vote before they can be
restarted. So an address is no longer retired once the configuration's file lists it again.

Earlier releases noted no addresses. But a new machine starts with an empty disk. So if a store has
a disk that only such a release has used, every store that lists another machine is against it.
"""

import asyncio
import contextlib
import os
import secrets
import time
from collections.abc import Mapping
from pathlib import Path

import msgspec
from msgspec import structs

from winnow.farm.config import QUORUM, REPLICAS, AnyConfig, StoreAddress, host_and_port, load_config
from winnow.farm.store.calls import Caller, Report
from winnow.trace.errors import BadInputError

# How long a store relies on having heard from the others that it has its place. It takes longer to
# replace a store and restart most of the others.
SURE_FOR_S = 10.0


class StoreAddresses:
    """The addresses that one store has retired, and what the other stores say of its own."""

    def __init__(self, own: StoreAddress, caller: Caller, path: Path, config_path: Path) -> None:
        self.own = own
        # Why this store must stay out, or "" if it need not.
        self.objection = ""
        self.is_judged = False
        # Until then, enough of the others have lately answered for an objection to have shown.
        self.sure_until_s = 0.0
        # The stores that have retired its address, if it has just found that it may stay even so.
        self.overruled: frozenset[str] = frozenset()
        self._caller = caller
        self._listed = caller.access.stores
        self._listed_in_the_file = self._listed
        self._path = path
        self._config_path = config_path
        self._instance = secrets.token_hex(8)
        self._aliases = {own}  # the addresses that are known to lead to this very process
        self._instances: dict[str, str] = {}  # by name, as each listed store has last said
        self._saved: frozenset[StoreAddress] = frozenset()
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            self._saved = msgspec.json.decode(path.read_bytes(), type=frozenset[StoreAddress])
        self._known = self._saved.union(self._listed)
        self._has_unknown_past = not self._saved
        # A new machine may have empty folders to mount disks on, or have been given blobs ahead.
        is_voter = any(each.name == own.name for each in caller.access.voters)
        data = "ledger/farm-*.sqlite" if is_voter else "blobs/*/*"
        with contextlib.suppress(OSError):
            self._has_unknown_past &= any(path.parent.glob(data))

    @property
    def retired(self) -> frozenset[StoreAddress]:
        return self._known.difference(self._listed, self._listed_in_the_file)

    def describe(self, report: Report) -> Report:
        return structs.replace(
            report,
            detail=self.objection or report.detail,
            listed=self._listed,
            retired=self.retired,
            instance=self._instance,
            stays_out=bool(self.objection),
        )

    async def judge(self, reports: Mapping[str, Report], is_in_touch: bool = False) -> str:
        """Works out from the stores' reports why this one must stay out. Gives "" if it need not.

        It also learns what the others have retired, so that this outlasts the loss of any disk.
        """
        others = [report for name, report in reports.items() if name != self.own.name]
        self._instances |= {report.name: report.instance for report in others}
        self._known = self._known.union(*(report.retired for report in others))
        if self._known.difference(self._listed):
            self._read_the_file_again()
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
        against = (set(places) if self._has_unknown_past else against) - in_favour
        in_favour -= {
            address.name
            for name in against
            for address in reports[name].retired.intersection(self._listed)
        }
        confirmed = sum(report.is_confirmed for report in others)
        is_needed = is_in_touch and not rivals and confirmed < REPLICAS - 1
        self.is_judged = True
        if len(against) > len(in_favour) and not is_needed:
            place = places[min(against)]
            self.overruled, self.sure_until_s = frozenset(), 0.0
            self.objection = (
                f"another machine has its place: {min(against)} lists {self.own.name} at"
                f" {host_and_port(place.host, place.ledger_port)} (see docs/operations.md,"
                " Replacing a machine)"
            )
        else:
            self.overruled, self.objection = retirers, ""
            # One answer alone may come from another old machine, unless that one has a quorum.
            if is_in_touch or confirmed or len(others) >= QUORUM - 1:
                self.sure_until_s, self._has_unknown_past = time.monotonic() + SURE_FOR_S, False
        return self.objection

    def has_answered(self, name: str) -> bool:
        """Whether the machine that is listed under this name has ever given its report."""
        return name in self._instances

    def may_be_of_an_earlier_release(self, name: str) -> bool:
        """Whether a message under this name may be taken, though its sender's release is too old to
        stay out by itself.

        The machine that is listed under that name must have shown such a release.
        """
        return self._instances.get(name) == ""

    async def save(self) -> None:
        """Writes down every address that it knows, for a later start with another configuration."""
        known = self._known
        if known != self._saved and not self._has_unknown_past:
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

    def _read_the_file_again(self) -> None:
        with contextlib.suppress(BadInputError, ValueError):  # someone may be editing it
            self._listed_in_the_file = load_config(self._config_path, AnyConfig).access.stores

    def _write(self, known: frozenset[StoreAddress]) -> None:
        draft = self._path.with_suffix(".new")
        with draft.open("wb") as stream:
            stream.write(msgspec.json.encode(known))
            stream.flush()
            os.fsync(stream.fileno())
        draft.replace(self._path)
