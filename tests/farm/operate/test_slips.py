"""An operator's commands leave alone what they could only lose."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.farm.operate.test_commands import configure
from winnow.cli.operator import operate
from winnow.farm.operate import backup, local
from winnow.farm.operate.configure import LOOPBACK, load_farm, new_farm
from winnow.trace.errors import BadInputError
from winnow.trace.own_folders import is_own, mark_as_own


def test_three_stores_that_may_share_a_trace_are_not_replaced_at_once(tmp_path: Path) -> None:
    (before := new_farm([*"abcdefghi"])).save(tmp_path)
    three = [f"--replace-store=store{number}" for number in (7, 8, 9)]
    assert "only copies" in configure(tmp_path, *three, status=2)
    assert load_farm(tmp_path) == before
    configure(tmp_path, *three[:2])


def test_three_commands_in_a_row_do_not_leave_three_old_machines(tmp_path: Path) -> None:
    new_farm([*"abcdefghi"]).save(tmp_path)
    configure(tmp_path, "--replace-store=store1")
    configure(tmp_path, "--replace-store=store8")
    assert "only copies" in configure(tmp_path, "--replace-store=store9", status=2)
    configure(tmp_path, "--replace-store=store9", "--erased=store8")


@pytest.mark.parametrize("hosts", ["aabbcc", "aaabbb", "aabcde"])
def test_a_new_farm_on_several_machines_has_one_store_on_each(hosts: str) -> None:
    with pytest.raises(BadInputError, match="has a store already"):
        new_farm([*hosts])


def test_stores_that_share_a_machine_can_be_moved_apart_one_by_one() -> None:
    farm = new_farm([*"aaaaaa"])
    for number, host in enumerate("bcdef", 2):
        farm.replace_store(f"store{number}", host)
    assert [store.host for store in farm.store.access.stores] == [*"abcdef"]


def test_a_repeated_replacement_does_not_shut_out_the_new_machine(tmp_path: Path) -> None:
    new_farm([*"abcdef"]).save(tmp_path)
    configure(tmp_path, "--replace-store=store2=g")
    assert "already" in configure(tmp_path, "--replace-store=store2=g", status=2)


def test_a_backup_removes_only_the_drafts_that_winnow_made(tmp_path: Path) -> None:
    for name in (".draft-notes", ".draft-abandoned"):
        (tmp_path / name).mkdir()
    mark_as_own(tmp_path / ".draft-abandoned")
    with backup.scratch_in(tmp_path) as scratch:
        assert is_own(scratch)
    assert [each.name for each in tmp_path.iterdir()] == [".draft-notes"]


def test_a_copy_of_a_running_farm_is_refused_after_that_has_got_a_sixth_store(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    farm = local.LocalFarm(tmp_path / "farm")
    (config := new_farm([LOOPBACK] * 5)).save(farm.config_folder)
    shutil.copytree(farm.folder, tmp_path / "copy")
    config.add_stores([LOOPBACK])
    config.save(farm.config_folder)
    monkeypatch.setattr(local, "_folders_of_running_stores", lambda: {farm.folder})
    with pytest.raises(BadInputError, match="same ports"):
        local.LocalFarm(tmp_path / "copy").require_no_running_twin()


def test_up_tells_clients_of_a_farm_with_tls_whom_to_trust(
    tmp_path: Path, capsys: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    farm = local.LocalFarm(tmp_path)
    new_farm(tls=True).save(farm.config_folder)
    monkeypatch.setattr("winnow.cli.output.invocation.wants_json", False)
    operate._announce(farm)
    assert f"WINNOW_CA_FILE={farm.config_folder}/authority.pem" in capsys.readouterr().out


def test_an_existing_farm_with_three_stores_on_each_of_two_machines_is_crowded() -> None:
    access = new_farm([*"aaaaaa"]).store.access
    access.stores = (*access.stores[:3], *(replace(it, host="b") for it in access.stores[3:]))
    assert access.crowded_host is not None
