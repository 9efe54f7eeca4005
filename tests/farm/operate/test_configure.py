import json
import os
import stat
from contextlib import ExitStack
from copy import deepcopy
from pathlib import Path

import pytest

from winnow.farm.operate import configure
from winnow.farm.operate.local import LocalFarm
from winnow.farm.runtime import ports
from winnow.trace.errors import BadInputError

STORES = ["s1", "s2", "s3", "s4", "s5"]


def test_each_file_holds_only_its_own_role_s_secrets(tmp_path: Path) -> None:
    farm = configure.new_farm(STORES, ["c1", "c2", "c3"], tls=True)
    farm.save(tmp_path)
    texts = {path.name: path.read_text() for path in tmp_path.glob("*.json")}

    def holders(secret: str) -> set[str]:
        return {name for name, text in texts.items() if secret in text}

    assert holders(farm.token("admin")) == {"coordinator.json"}
    assert holders(farm.store.access.password) == {"store.json"}
    assert holders(farm.coordinator.access.password) == {"store.json", "coordinator.json"}
    assert holders(farm.store.access.ledger_secret) == {"store.json", "coordinator.json"}
    assert "PRIVATE KEY" not in texts["worker.json"]
    assert {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.iterdir()} == {0o600}
    assert configure.load_farm(tmp_path) == farm


def test_by_default_everything_is_on_loopback_and_no_port_is_used_twice() -> None:
    farm = configure.new_farm()
    stores, coordinators = farm.store.access.stores, farm.coordinator.coordinators
    assert {store.host for store in stores} | {each.host for each in coordinators} == {"127.0.0.1"}
    used = [each.port for each in coordinators]
    used += [
        port
        for each in stores
        for port in (each.client_port, each.route_port, each.ledger_port, each.blob_port)
    ]
    assert len(set(used)) == len(used)


def test_more_stores_leave_the_old_ones_and_the_secrets_as_they_were() -> None:
    farm = configure.new_farm(STORES, ["c1"], tls=True)
    grown = deepcopy(farm)
    grown.add_stores(["s6"])
    assert grown.worker.access.stores[:5] == farm.worker.access.stores
    assert [store.name for store in grown.worker.access.stores[5:]] == ["store6"]
    assert grown.worker.access.voters == grown.worker.access.stores
    assert grown.worker.access.authority == farm.worker.access.authority
    assert grown.coordinator.tokens == farm.coordinator.tokens


def test_a_rotation_that_broke_off_before_its_last_file_can_be_made_again() -> None:
    farm = configure.new_farm(tls=True)
    unwritten = deepcopy(farm.store)
    farm.renew_secrets()
    farm.store = unwritten
    farm.renew_secrets()
    assert farm.vouches_for_its_coordinators


def test_a_farm_needs_five_stores() -> None:
    with pytest.raises(BadInputError, match="5 stores or more, and 3 were named"):
        configure.new_farm(STORES[:3])


def test_a_farm_that_is_down_keeps_its_ports(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The machine's own claims are left out, since other farms may hold nearly every block.
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    claimed = [ports.claim_block(tmp_path) for _ in range(40)]
    assert len(set(claimed)) == len(claimed)


def test_a_farm_that_is_just_starting_keeps_its_ports_though_all_are_claimed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    for first_port in ports.BLOCKS:
        (claim := ports.claims_folder() / str(first_port)).symlink_to(tmp_path)
        os.utime(claim, (1, 1), follow_symlinks=False)
    claimed = [ports.claim_block(tmp_path) for _ in range(80)]
    assert len(set(claimed)) == len(claimed)


def test_farms_that_start_together_get_other_ports_whatever_their_temporary_folders(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(ports, "BLOCKS", range(9_000, 9_500, ports.BLOCK_SIZE))
    claimed = []
    with ExitStack() as starting:
        for number in range(8):
            (own := tmp_path / str(number)).mkdir()
            monkeypatch.setattr("tempfile.tempdir", str(own))
            claimed.append(ports.claim_block(own, starting))
    assert len(set(claimed)) == len(claimed)


def test_a_farm_keeps_off_the_ports_of_outgoing_connections(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("winnow.farm.runtime.ports.ephemeral_ports", lambda: range(12_025, 32_768))
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    assert max(ports.claim_block(tmp_path) for _ in range(10)) < 12_000


@pytest.mark.parametrize("days", [-1, 0])
def test_a_retention_that_may_be_meant_as_for_ever_is_refused(tmp_path: Path, days: int) -> None:
    farm = LocalFarm(tmp_path)
    farm.create_if_new()
    path = farm.config_folder / "coordinator.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"retention_days": days}))
    with pytest.raises(BadInputError, match="retention_days must be above 0"):
        farm.config()
