"""A revocation is for good, so it must hit only the machine that was meant."""

import asyncio

import pytest

from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.operate.configure import new_farm
from winnow.farm.records.roster import Presence, Roster, _Change
from winnow.farm.storage.machines.keys import machine_named_in, new_key, stem_of
from winnow.trace.errors import BadInputError

POOL = "gke-winnow-production-europe-west4-fuzzing-pool-7f9c2a1b"


def test_machines_whose_long_names_begin_alike_are_revoked_one_by_one() -> None:
    async def story() -> None:
        roster = Roster(MemoryStorage().ledger)
        one, other = (f"{stem_of(POOL)}-{ending}" for ending in ("aaaaaa", "bbbbbb"))
        seen = tuple(Presence(each, "host", "1.0", each) for each in (one, other))
        await roster._write(_Change(seen=seen))
        with pytest.raises(BadInputError, match="identity"):
            await roster.revoke(f"{POOL}-a")
        await roster.revoke(one)
        assert one in roster.revoked
        assert other not in roster.revoked

    asyncio.run(story())


def test_two_short_names_that_give_one_stem_get_no_keys() -> None:
    farm = new_farm()
    farm.add_machines(["w.7", f"{POOL}-a", f"{POOL}-b", "w.7"])
    with pytest.raises(BadInputError, match="revoked together"):
        farm.add_machines(["w-7"])


@pytest.mark.parametrize("ending", ["", "-000012"], ids=["just fits", "looks like an identity"])
def test_a_name_that_may_be_another_machines_is_never_said_to_be_revoked(ending: str) -> None:
    async def story() -> None:
        roster, machine = Roster(MemoryStorage().ledger), f"{stem_of(POOL)}-aaaaaa"
        await roster._write(_Change(seen=(Presence("worker", "host", "1.0", machine),)))
        with pytest.raises(BadInputError, match="give its identity"):
            await roster.revoke(stem_of(POOL) + ending)
        assert machine not in roster.revoked
        # It may be the identity of a key that was stolen before it was ever used.
        assert (stem_of(POOL) + ending in roster.revoked) == bool(ending)

    asyncio.run(story())


def test_a_hosts_name_revokes_a_second_key_of_which_the_farm_has_not_heard() -> None:
    async def story() -> None:
        roster = Roster(MemoryStorage().ledger)
        await roster._write(_Change(seen=(Presence("worker", "w1", "1.0", "w1-aaaaaa"),)))
        await roster.revoke("w1")
        assert "w1-bbbbbb" in roster.revoked

    asyncio.run(story())


def test_a_hosts_name_revokes_all_its_keys_but_one_that_is_taken_back_afterwards() -> None:
    async def story() -> None:
        ledger, access = MemoryStorage().ledger, new_farm().store.access
        used, unused, neighbours = (
            machine_named_in(new_key(access, host)) for host in ("w1", "w1", "w2")
        )
        roster, restarted = Roster(ledger), Roster(ledger)
        await roster._write(_Change(seen=(Presence("worker", "w1", "1.0", used),)))
        await roster.revoke("w1")
        later = machine_named_in(new_key(access, "w1"))
        await roster.take_back(later)
        for refused in (used, "w1"):
            with pytest.raises(BadInputError, match="make the host a new key"):
                await roster.take_back(refused)
        await restarted.save()
        verdicts = [each in restarted.revoked for each in (used, unused, neighbours, later)]
        assert verdicts == [True, True, False, False]
        await restarted.revoke("w1")
        assert later in restarted.revoked

    asyncio.run(story())


def test_a_hosts_name_revokes_an_unused_key_that_a_fast_clock_has_dated() -> None:
    async def story() -> None:
        ledger, access = MemoryStorage().ledger, new_farm().store.access
        roster, unused = Roster(ledger), new_key(access, "w1", ledger.unix_s() + 3600)
        await roster._write(_Change(seen=(Presence("worker", "w1", "1.0", "w1-aaaaaa"),)))
        await roster.revoke("w1")
        assert machine_named_in(unused) in roster.revoked

    asyncio.run(story())
