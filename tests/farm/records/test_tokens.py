import pytest

from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.config import Token
from winnow.farm.records.tokens import LOG, TokenBook, entries_for_a_restore
from winnow.farm.storage.access.interface import EMPTY, Ledger

pytestmark = pytest.mark.anyio


async def _make(ledger: Ledger, name: str, rotation: str = "") -> None:
    token = Token(name, "admin", f"the secret of {name}" * 2)
    await TokenBook(ledger, [], rotation).make(token, "admin")


async def _names_in_force(ledger: Ledger, rotation: str = "") -> list[str]:
    book = TokenBook(ledger, [], rotation)
    await book.refresh()
    return sorted(each.name for each in book.holders())


async def _restored(backup: list[bytes], farm: Ledger) -> Ledger:
    ledger, present = MemoryStorage().ledger, [*(await farm.read(LOG)).entries]
    await ledger.append(LOG, backup + entries_for_a_restore(present, backup, False), EMPTY)
    return ledger


async def test_a_rotation_voids_the_tokens_from_before_it() -> None:
    ledger = MemoryStorage().ledger
    for rotation, name in (("", "intruder"), ("first", "bob"), ("second", "alice")):
        await _make(ledger, name, rotation)
    assert await _names_in_force(ledger, "second") == ["alice"]
    assert await _names_in_force(ledger, "another") == []


async def test_a_restore_leaves_in_force_just_the_tokens_of_the_farms_present_ledger() -> None:
    farm, new_farm = MemoryStorage().ledger, MemoryStorage().ledger
    await _make(farm, "kept")
    await _make(farm, "stolen")
    backup = [*(await farm.read(LOG)).entries]
    await TokenBook(farm, []).revoke("stolen", "kept")
    await _make(farm, "later")
    await _make(new_farm, "newcomer")
    assert await _names_in_force(await _restored(backup, farm)) == ["kept", "later"]
    assert await _names_in_force(await _restored(backup, new_farm)) == ["newcomer"]
