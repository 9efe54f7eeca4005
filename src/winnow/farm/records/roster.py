"""The list of workers that operators see: each one's version, and whether it has gone missing.

Each machine's agent tells every coordinator, every few seconds, that it is there with its workers.
The agents are saved in the ledger, so that one which is gone is still missed after a
coordinator's restart. Scheduling uses only the set of revoked machines, which is kept here too.
An ephemeral machine is never saved, and is forgotten once it falls silent.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterable
from itertools import accumulate
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from winnow.farm.messages import WORKER_PROTOCOL, worker_name
from winnow.farm.model.jobs import NotFoundError
from winnow.farm.model.pools import (
    in_any_pool,
    is_ephemeral,
    joining_of,
    pool_of_token,
    revocable_name_of,
    voice_of,
)
from winnow.farm.records.catalog import append_settled
from winnow.farm.records.revocations import RevocationLog
from winnow.farm.records.shared_read import SharedRead
from winnow.farm.records.tokens import TokenBook
from winnow.farm.storage.access.interface import EMPTY, Bus, ConflictError, Ledger, StoreError
from winnow.farm.storage.machines.keys import (
    IDENTITY,
    LONGEST_STEM,
    REVOKED_LOG,
    Revoked,
    ban_entry,
    host_entry,
    restore_entry,
    stem_of,
)
from winnow.trace.errors import BadInputError

LOG = "roster"
SUBJECT = "winnow.coordinator.roster"
SAY_EVERY_S = 5.0
MISSING_S = 20.0
# Ten times the largest farm. A faulty worker could otherwise fill the ledger with names.
MOST_WORKERS = 100_000
_MOST_IN_ONE_CHANGE = 1000  # so many of the longest names still fit in one append

State = Literal["present", "missing", "unknown", "revoked"]
_Word = Annotated[str, Meta(max_length=64)]


class Presence(Struct, frozen=True):
    """What an agent tells every coordinator of itself."""

    name: Annotated[str, Meta(max_length=100)]
    host: _Word
    version: _Word
    machine: _Word = ""  # the identity in its machine's key
    protocol: int = 0  # as in its heartbeats
    cores: tuple[Annotated[int, Meta(ge=0, le=2**16)], ...] = ()  # none if it has just one worker

    @property
    def workers(self) -> list[str]:
        return [worker_name(self.name, core) for core in self.cores or [None]]


class WorkerState(Struct, frozen=True):
    name: str
    host: str
    version: str
    # "unknown" only just after this coordinator's start, when it cannot have heard everyone yet.
    state: State
    silent_s: float | None  # None if this coordinator has never heard it
    machine: str = ""


class _Change(Struct, frozen=True):
    seen: tuple[Presence, ...] = ()
    forgotten: tuple[str, ...] = ()


def _key_of(agent: Presence) -> str:
    return f"{agent.name} {agent.machine}"


def _count_workers(agents: Iterable[Presence]) -> int:
    return sum(len(agent.cores) or 1 for agent in agents)


async def keep_present(bus: Bus, presence: Presence) -> None:
    """Runs in an agent, and tells every coordinator that it is there."""
    while True:
        await bus.publish(f"{SUBJECT}.{presence.machine}", msgspec.json.encode(presence))
        await asyncio.sleep(SAY_EVERY_S)


class Roster:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self.revoked = Revoked()
        self.revocations = RevocationLog(ledger, REVOKED_LOG)
        # By name and machine, so that no machine can stand in for the workers of another.
        self._saved: dict[str, Presence] = {}
        self._heard: dict[str, tuple[Presence, float]] = {}
        self._version = self._revoked_version = EMPTY
        self._began_s = time.monotonic()
        self._reads = SharedRead(self._read)

    def workers(self) -> list[WorkerState]:
        """An agent that is heard stands in for any saved one that had a worker of the same name."""
        states: dict[tuple[str, str], WorkerState] = {}
        for agent in self._agents():
            state = self._state_of(agent)
            states |= {(name, agent.machine): replace(state, name=name) for name in agent.workers}
        return [states[key] for key in sorted(states)]

    def expected(self) -> int:
        """How many workers are present, or have not had the time to be heard yet."""
        states = ((agent, self._state_of(agent).state) for agent in self._agents())
        return _count_workers(agent for agent, state in states if state in ("present", "unknown"))

    def _agents(self) -> list[Presence]:
        """Those that were heard most lately come last."""
        unheard = (agent for key, agent in self._saved.items() if key not in self._heard)
        self._forget_the_vanished()
        heard = sorted(self._heard.values(), key=lambda each: each[1])
        return [*unheard, *(agent for agent, _ in heard)]

    def _forget_the_vanished(self) -> None:
        since_s = time.monotonic() - MISSING_S
        for key, (agent, heard_s) in [*self._heard.items()]:
            if heard_s < since_s and is_ephemeral(agent.machine):
                del self._heard[key]

    def _state_of(self, agent: Presence) -> WorkerState:
        now_s, version = time.monotonic(), agent.version
        _, heard_s = self._heard.get(_key_of(agent), (agent, None))
        state: State
        if agent.machine in self.revoked:
            state = "revoked"
        elif heard_s is not None and agent.protocol != WORKER_PROTOCOL:
            state, version = "missing", f"{version} (another release)"
        elif now_s - (heard_s or self._began_s) > MISSING_S and not is_ephemeral(agent.machine):
            state = "missing"
        else:
            state = "unknown" if heard_s is None else "present"
        silent_s = None if heard_s is None else round(now_s - heard_s, 1)
        return WorkerState(agent.name, agent.host, version, state, silent_s, agent.machine)

    def hear(self, machine: str, message: bytes) -> None:
        with contextlib.suppress(msgspec.DecodeError, UnicodeError):
            agent = msgspec.json.decode(message, type=Presence)
            if agent.machine == machine and self._has_room_for(agent):
                self._heard[_key_of(agent)] = (agent, time.monotonic())

    def _has_room_for(self, agent: Presence) -> bool:
        known, _ = self._heard.get(_key_of(agent), (None, 0.0))
        others = (each for each, _ in self._heard.values() if each is not known)
        return known == agent or _count_workers([agent, *others]) <= MOST_WORKERS

    async def keep(self, bus: Bus, tokens: TokenBook) -> None:
        """Runs in a coordinator: listens to the workers, and saves the names that are new."""
        await bus.hear_machines(SUBJECT, self.hear)
        while True:
            with contextlib.suppress(StoreError):
                await self.save()
                await self.revoke_pools_with_no_token(tokens)
            await asyncio.sleep(SAY_EVERY_S)

    async def save(self) -> None:
        await self._reads.join()
        # An agent is saved once. So the ledger has the version that it ran when it was first heard.
        unsaved = (agent for agent in self._agents() if _key_of(agent) not in self._saved)
        new = [agent for agent in unsaved if not is_ephemeral(agent.machine)]
        room = MOST_WORKERS - _count_workers(self._saved.values())
        fitting = sum(total <= room for total in accumulate(_count_workers([it]) for it in new))
        if new := new[: min(fitting, _MOST_IN_ONE_CHANGE)]:
            await self._write(_Change(seen=tuple(new)))

    async def forget_the_gone(self) -> None:
        """Takes missing and revoked workers off the list. One that speaks again is listed again."""
        await self._reads.join()
        states = {_key_of(each): self._state_of(each).state for each in self._agents()}
        gone = [key for key, state in states.items() if state in ("missing", "revoked")]
        for start in range(0, len(gone), _MOST_IN_ONE_CHANGE):
            await self._write(_Change(forgotten=tuple(gone[start : start + _MOST_IN_ONE_CHANGE])))

    async def revoke(self, name: str) -> None:
        """Revokes a worker machine's key for good, so that its workers can no longer connect.

        `name` is the machine's identity, or a host, which stands for all its keys.
        """
        await self._reads.join()
        agents = self._agents()
        known = {each.machine for each in agents}
        on_host = {each.machine for each in agents if name in (each.host, each.name)}
        pooled = {machine for machine in on_host if voice_of(machine) != machine}
        await self.revoke_identities(pooled)
        machines = {each for each in known if each.rpartition("-")[0] == stem_of(name)}
        if machines and len(name) >= LONGEST_STEM:
            # Identities have only the start of so long a name, and other hosts may share that.
            if name not in known:
                advice = f"give its identity, its key up to the dot (such as {min(machines)})"
                if IDENTITY.fullmatch(name) and name.rpartition("-")[0] == stem_of(name):
                    await self.revoke_identities({name})
                    raise BadInputError(
                        f"the identity {name} is now revoked, but no worker on the list has it."
                        f" If that is a host's name, its key still works, so {advice}"
                    )
                raise BadInputError(f"other hosts' names may begin as {name} does, so {advice}")
            machines = set()
        # A key may be stolen before it has ever been used, so an identity need not be known.
        if IDENTITY.fullmatch(name) and (name in known or not machines):
            machines.add(name)
        if not (machines or pooled):
            raise NotFoundError(f"there is no machine {name} (`winnow workers` lists them)")
        # The known keys are also revoked one by one, so that none of them can be taken back.
        await self.revoke_identities(machines)
        names = [in_any_pool(name)] if machines != {name} else []
        while names and not await self._append_revocation(ban_entry(name)):
            pass
        if voice_of(name) != name:
            hosts = {in_any_pool(each.host) for each in agents if each.machine == name}
            names += map(joining_of, sorted({revocable_name_of(name), *hosts}))
        if names:
            # Until the first entries were committed, the host could still join for a later key.
            unix_s = await self._revoke_keys_so_far(names)
            if int(unix_s) < int(self._ledger.unix_s()):
                unix_s = await self._revoke_keys_so_far(names)
            await asyncio.sleep(1 - unix_s % 1)  # a key that is made after the answer must work

    async def take_back(self, machine: str) -> None:
        """Lets in one new key of a host that has been revoked."""
        await self._reads.join()
        if not IDENTITY.fullmatch(machine) or self.revoked.has_for_good(machine):
            raise BadInputError(
                f"{machine} is no identity, or is revoked for good (make the host a new key with"
                " `winnow configure`, and give that key's part up to the dot)"
            )
        while entries := self.revoked.entries_to_take_back(machine):
            await self._append_revocation(entries[0])

    async def revoke_pools_with_no_token(self, tokens: TokenBook) -> None:
        """A ledger that was taken back lacks the later tokens, so nobody else could revoke them."""
        unix_s = int(self._ledger.taken_back_unix_s())
        while unix_s and unix_s not in self.revoked.pools_at:
            await tokens.refresh()
            pools = (pool_of_token(each.digest) for each in tokens.holders() if each.may_enrol)
            await self._append_revocation(restore_entry(unix_s, pools))

    async def _revoke_keys_so_far(self, names: list[str]) -> float:
        """Gives the time up to which they are revoked."""
        unix_s = self._ledger.unix_s()
        for name in names:
            while not await self._append_revocation(host_entry(name, unix_s)):
                pass
        return unix_s

    async def refresh(self) -> None:
        await self._reads.join()

    async def revoke_identities(self, machines: set[str]) -> None:
        while new := sorted(machines - self.revoked):
            await self._append_revocation(new[0].encode())

    async def _append_revocation(self, entry: bytes) -> bool:
        """Returns False if another coordinator has written to the list first."""
        is_written = False
        with contextlib.suppress(ConflictError):
            await append_settled(self._ledger, REVOKED_LOG, entry, self._revoked_version)
            is_written = True
        await self._reads.join()
        return is_written

    async def _write(self, change: _Change) -> None:
        await append_settled(self._ledger, LOG, msgspec.json.encode(change), self._version)
        await self._reads.join()

    async def _read(self) -> None:
        entries, self._revoked_version = await self.revocations.read(self._revoked_version)
        self.revoked.read(entries)
        page = await self._ledger.read(LOG, self._version)
        for entry in page.entries:
            change = msgspec.json.decode(entry, type=_Change)
            self._saved.update((_key_of(presence), presence) for presence in change.seen)
            for name in change.forgotten:
                self._saved.pop(name, None)
                if time.monotonic() - self._heard.get(name, (None, 0.0))[1] > MISSING_S:
                    self._heard.pop(name, None)
        self._version = page.version
