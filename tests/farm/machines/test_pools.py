"""Machines that enrol themselves with a pool's token."""

import asyncio
import secrets
import time
from collections.abc import Iterator

import httpx
import msgspec
import pytest

from tests.farm.frontend.api.served import ACCESS, WITH_AN_OPERATOR, Served, served
from tests.farm.frontend.api.test_app import NIGHT
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.client import Client, TokenError
from winnow.farm.config import Token
from winnow.farm.messages import WORKER_PROTOCOL
from winnow.farm.model.pools import JoinRequest, in_any_pool, name_in_pool, voice_of
from winnow.farm.records.roster import MISSING_S, Presence, Roster
from winnow.farm.records.tokens import TokenBook, digest_of
from winnow.farm.storage.access.interface import EMPTY, UnavailableError
from winnow.farm.storage.machines import keys
from winnow.farm.storage.machines.shares import DiskQuotas


@pytest.fixture
def farm() -> Iterator[Served]:
    with served(tokens=WITH_AN_OPERATOR) as farm:
        yield farm


def _pool(farm: Served, name: str) -> str:
    secret = secrets.token_hex(24)
    Client([farm.url], "a").make_token(name, "join", secret)
    return secret


def _joined(farm: Served, token: str, host: str = "node") -> str:
    access = Client([farm.url], token).join(JoinRequest(host))
    machine = keys.machine_proved_by(ACCESS, access.password)
    assert machine and (access.role, access.ledger_secret) == ("worker", "")
    return machine


def _in_a_pool(host: str, is_ephemeral: bool = True) -> str:
    return keys.machine_named_in(keys.new_key(ACCESS, name_in_pool(host, "a" * 64, is_ephemeral)))


def _hear(roster: Roster, host: str, machine: str, cores: int = 0) -> None:
    presence = Presence(host, host, "1", machine, WORKER_PROTOCOL, tuple(range(cores)))
    roster.hear(machine, msgspec.json.encode(presence))


def test_one_token_has_one_voice_whatever_its_machines_call_themselves(farm: Served) -> None:
    first, second = _pool(farm, "first"), _pool(farm, "second")
    other = _joined(farm, second)
    hosts = ("a", "b.example.org", "x" * 255, "é\n", other, other[-32:], voice_of(other))
    machines = {_joined(farm, first, host) for host in hosts}
    assert len(machines) == len(hosts)
    assert len({*map(voice_of, machines)}) == 1 and voice_of(other) != voice_of(min(machines))


def test_a_pools_token_opens_nothing_else_and_a_users_adds_no_machine(farm: Served) -> None:
    headers = {"Authorization": f"Bearer {_pool(farm, 'spot')}"}
    for path in ("/", "/farm", "/metrics", "/v1/jobs", "/v1/workers", "/v1/tokens"):
        assert httpx.get(farm.url + path, headers=headers).status_code == 403
    assert httpx.post(farm.url + "/v1/traces", headers=headers).status_code == 403
    with pytest.raises(TokenError, match="--right join"):
        _joined(farm, "s")


@pytest.mark.parametrize("is_by_host", [True, False])
def test_a_revoked_machine_joins_again_only_with_a_new_token(
    farm: Served, is_by_host: bool
) -> None:
    key = Client([farm.url], "a").join(JoinRequest("node.7")).password
    entry = keys.host_entry(in_any_pool("node.7"), 1000)
    entry = entry if is_by_host else keys.machine_named_in(key).encode()
    asyncio.run(
        MemoryStorage(farm.storage.contents).ledger.append(keys.REVOKED_LOG, [entry], EMPTY)
    )
    operator = Client([farm.url], "a")
    operator.revoke_machine(_joined(farm, "a", "another"))  # which has the list read again
    with pytest.raises(TokenError, match="has been revoked"):
        operator.join(JoinRequest("node.7", earlier_key="" if is_by_host else key))
    assert _joined(farm, _pool(farm, "new"), "node.7")


@pytest.mark.parametrize("host", ["node.7", "gke-winnow-production-europe-west4-pool-7"])
def test_a_machine_that_has_thrown_its_revoked_key_away_gets_no_other(
    farm: Served, host: str
) -> None:
    token, ledger = _pool(farm, "pool"), MemoryStorage(farm.storage.contents).ledger
    asyncio.run(ledger.append(keys.REVOKED_LOG, [_joined(farm, token, host).encode()], EMPTY))
    with pytest.raises(TokenError, match="has been revoked"):
        _joined(farm, token, host)
    assert _joined(farm, token, f"{host}0") and _joined(farm, _pool(farm, "new"), host)


def test_a_machine_that_is_revoked_by_its_identity_joins_no_older_pool(farm: Served) -> None:
    older, own = _pool(farm, "older"), _pool(farm, "own")
    Client([farm.url], "a").revoke_machine(_joined(farm, own))
    with pytest.raises(TokenError, match="has been revoked"):
        _joined(farm, older)
    assert _joined(farm, _pool(farm, "newer"))


def test_a_host_that_another_coordinator_has_just_revoked_gets_no_key(farm: Served) -> None:
    token, ledger = _pool(farm, "pool"), MemoryStorage(farm.storage.contents).ledger
    entry = keys.host_entry(in_any_pool("node"), ledger.unix_s())
    asyncio.run(ledger.append(keys.REVOKED_LOG, [entry], EMPTY))
    with pytest.raises(TokenError, match="has been revoked"):
        _joined(farm, token)


@pytest.mark.parametrize("is_by_host", [True, False])
def test_a_revoked_host_cannot_join_under_another_workers_name(
    farm: Served, is_by_host: bool
) -> None:
    token, roster = _pool(farm, "pool"), Roster(MemoryStorage(farm.storage.contents).ledger)
    _hear(roster, "node", machine := _joined(farm, token, "node-job1"))
    asyncio.run(roster.revoke("node" if is_by_host else machine))
    with pytest.raises(TokenError, match="has been revoked"):
        Client([farm.url], token).join(JoinRequest("node-job2", runs_on="node"))
    Client([farm.url], token).join(JoinRequest("other-job3", runs_on="other"))


@pytest.mark.anyio
async def test_a_restore_shuts_out_the_pools_whose_tokens_it_lacks(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def joined(secret: str, unix_s: int) -> str:
        name = name_in_pool("node", digest_of(secret), is_ephemeral=False)
        return keys.machine_named_in(keys.new_key(ACCESS, name, unix_s))

    ledger = MemoryStorage().ledger
    await TokenBook(ledger, ()).make(Token("kept", "join", "kept"), "admin")
    monkeypatch.setattr(ledger, "taken_back_unix_s", lambda: 2000)
    roster = Roster(ledger)
    await roster.revoke_pools_with_no_token(TokenBook(ledger, ()))
    assert joined("lost", 1000) in roster.revoked
    others = joined("kept", 1000), joined("later", 3000), "w1-aaaaaa"
    assert not any(machine in roster.revoked for machine in others)


def test_a_coordinators_fast_clock_dates_no_key_past_a_revocation(
    farm: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(farm.storage.ledger, "unix_s", lambda: time.time() - 3600)
    machine, revoked = _joined(farm, "a"), keys.Revoked()
    revoked.read([keys.host_entry(in_any_pool("node"), farm.storage.ledger.unix_s())])
    assert machine in revoked


def test_revoking_a_token_shuts_out_the_machines_of_its_pool_alone(farm: Served) -> None:
    stolen, other = _pool(farm, "stolen"), _pool(farm, "other")
    machines = [_joined(farm, token) for token in (stolen, other)]
    Client([farm.url], "a").revoke_token("stolen")
    revoked, ledger = keys.Revoked(), MemoryStorage(farm.storage.contents).ledger
    revoked.read(asyncio.run(ledger.read(keys.REVOKED_LOG)).entries)
    assert [machine in revoked for machine in machines] == [True, False]
    with pytest.raises(TokenError):
        _joined(farm, stolen)


def test_tokens_and_machines_are_revoked_while_the_disks_are_nearly_full(
    farm: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def refuse(_: MemoryStorage) -> None:
        raise UnavailableError("the disk of store1 is nearly full")

    monkeypatch.setattr(MemoryStorage, "require_writable", refuse)
    machine = _joined(farm, stolen := _pool(farm, "stolen"))
    assert machine in Client([farm.url], "a").revoke_machine(machine).revoked
    Client([farm.url], "a").revoke_token("stolen")
    with pytest.raises(TokenError):
        _joined(farm, stolen)


@pytest.mark.anyio
async def test_revoking_a_pools_host_ends_the_keys_of_its_earlier_starts_too() -> None:
    roster = Roster(MemoryStorage().ledger)
    earlier, other = _in_a_pool("node.7"), _in_a_pool("node.70")
    _hear(roster, "node.7", _in_a_pool("node.7"))
    await roster.revoke("node.7")
    assert earlier in roster.revoked
    assert other not in roster.revoked
    assert _in_a_pool("node.7") not in roster.revoked


def test_a_machine_keeps_its_identity_only_within_its_pool(farm: Served) -> None:
    first, second = (Client([farm.url], _pool(farm, name)) for name in ("first", "second"))
    key = first.join(JoinRequest("node")).password
    assert first.join(JoinRequest("node", earlier_key=key)).password == key
    assert second.join(JoinRequest("node", earlier_key=key)).password != key


def test_a_pool_has_one_quota() -> None:
    quotas = DiskQuotas()
    with quotas.charging(_in_a_pool("a"), 200, 1000):
        pass
    with pytest.raises(OSError, match="has filled"), quotas.charging(_in_a_pool("b"), 1, 1000):
        pass


@pytest.mark.anyio
async def test_ephemeral_machines_leave_nothing_on_the_list_or_in_the_ledger(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    ledger = MemoryStorage().ledger
    roster = Roster(ledger)
    for number in range(400):
        _hear(roster, f"spot{number}", _in_a_pool(f"spot{number}"), cores=32)
    _hear(roster, "lasting", _in_a_pool("lasting", is_ephemeral=False))
    await roster.save()
    await roster.revoke("spot399")
    assert len(roster.workers()) == 12_801
    assert {each.host for each in roster.workers() if each.state == "revoked"} == {"spot399"}
    restarted = Roster(ledger)
    await restarted.save()
    later_s = time.monotonic() + MISSING_S + 1
    with monkeypatch.context() as later:
        later.setattr(time, "monotonic", lambda: later_s)
        for each in (roster, restarted):
            assert [(it.name, it.state) for it in each.workers()] == [("lasting", "missing")]


def test_a_night_wants_workers_of_a_farm_that_has_none(farm: Served) -> None:
    def metrics() -> str:
        return httpx.get(farm.url + "/metrics", headers={"Authorization": "Bearer r"}).text

    assert "winnow_wanted_workers 0" in metrics()
    Client([farm.url], "s").start_night(NIGHT)
    assert "winnow_wanted_workers 1" in metrics()
