"""`configure` spreads the voters over the zones, and `stores` says what a zone's loss would do."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.farm.operate.test_commands import FIVE, configure
from winnow.farm.config import Access
from winnow.farm.operate.configure import load_farm, new_farm
from winnow.farm.operate.zones import risks_by_zone
from winnow.farm.storage.access.calls import Report
from winnow.farm.storage.access.members import Members

SIX, ZONES = f"{FIVE},s6", "s1=a,s2=a,s3=b,s4=b,s5=c,s6=c"


def whole_reports(access: Access) -> dict[str, Report]:
    return {
        store.name: Report(store.name, "serving", free_bytes=1, in_touch=True, is_whole=True)
        for store in access.stores
    }


def zones_at_risk(access: Access, reports: dict[str, Report]) -> str:
    return "".join(zone for zone, risk in risks_by_zone(access, reports).items() if risk)


def test_each_zone_gets_two_voters_in_whatever_order_the_machines_are_named() -> None:
    hosts = [f"{zone}{number}" for zone in "abc" for number in range(4)]
    access = new_farm(hosts, zones={host: host[0] for host in hosts}).worker.access
    assert [store.zone for store in access.voters] == [*"aabbcc"]
    assert sorted(store.host for store in access.stores) == hosts


def test_a_zones_loss_is_survived_only_while_all_the_voters_outside_it_are_whole() -> None:
    access = new_farm().store.access
    reports = whole_reports(access)
    assert risks_by_zone(access, reports) == {"a": "", "b": "", "c": ""}
    unzoned = Members(tuple(replace(store, zone="") for store in access.stores))
    for change in ({"is_whole": False}, {"state": "waiting"}, {"members": unzoned}):
        changed = reports | {"store1": replace(reports["store1"], **change)}
        assert zones_at_risk(access, changed) == "bc"


def test_a_zone_with_three_voters_is_named_by_configure_and_by_stores(tmp_path: Path) -> None:
    said = configure(tmp_path, "--stores", SIX, "--zones", ZONES.replace("s3=b", "s3=a"))
    assert "Zone a has so many of the voters" in said
    access = load_farm(tmp_path).store.access
    assert zones_at_risk(access, whole_reports(access)) == "a"


def test_one_command_gives_a_farm_of_five_its_sixth_voter_and_its_zones(tmp_path: Path) -> None:
    new_farm(FIVE.split(",")).save(tmp_path)
    configure(tmp_path, "--add-stores", "s6", "--zones", ZONES.replace(",", " , "))
    assert [store.zone for store in load_farm(tmp_path).worker.access.voters] == [*"aabbcc"]


def test_a_replacement_keeps_the_name_and_the_zone_and_outranks_the_old_machine(
    tmp_path: Path,
) -> None:
    configure(tmp_path, "--stores", SIX, "--zones", ZONES, "--tls")
    before = Members.of(load_farm(tmp_path).worker.access)
    assert "Copy store.json to s9" in configure(tmp_path, "--replace-store", "store3=s9")
    merged = before.merged_with(Members.of(load_farm(tmp_path).worker.access))
    (new,) = {*merged.stores} - {*before.stores}
    assert (new.name, new.host, new.zone) == ("store3", "s9", "b")


def test_a_third_voter_is_replaced_only_once_an_old_machine_is_erased(tmp_path: Path) -> None:
    configure(tmp_path, "--stores", SIX)
    for name in ("store1", "store2", "store2"):
        assert f"--erased {name}" in configure(tmp_path, "--replace-store", name)
    before = load_farm(tmp_path)
    assert "--erased store1" in configure(tmp_path, "--replace-store", "store3", status=2)
    assert load_farm(tmp_path) == before
    configure(tmp_path, "--replace-store", "store3", "--erased", "store1")
    merged = Members.of(before.store.access).merged_with(
        Members.of(load_farm(tmp_path).worker.access)
    )
    assert merged.with_old_machines == ["store2", "store3"]
    # The word was about the machines that store1 had had until then.
    configure(tmp_path, "--replace-store", "store1", status=2)


@pytest.mark.parametrize(
    ("option", "complaint"),
    [
        ("--zones=s1", "HOST=ZONE"),
        ("--zones=s9=a", "none of the stores"),
        ("--zones=s1=a,s1=b", "both a and b"),
        ("--add-stores=s7", "s7 has no zone"),
        ("--replace-store=store9", "names no one store"),
        ("--replace-store=store1=s2", "has a store already"),
        ("--erased=store1", "has never been replaced"),
    ],
)
def test_a_mistaken_change_of_the_stores_is_explained_and_changes_nothing(
    tmp_path: Path, option: str, complaint: str
) -> None:
    before = new_farm(SIX.split(","), zones=dict(part.split("=") for part in ZONES.split(",")))
    before.save(tmp_path)
    assert complaint in configure(tmp_path, option, status=2)
    assert load_farm(tmp_path) == before


@pytest.mark.parametrize("has_bucket", [False, True])
def test_a_zones_loss_is_not_survived_if_a_voter_outside_it_is_short_of_room(
    has_bucket: bool,
) -> None:
    access = replace(new_farm().store.access, has_bucket=has_bucket)
    reports = whole_reports(access)
    reports["store1"] = replace(reports["store1"], reserve_bytes=5)
    assert zones_at_risk(access, reports) == "bc"


def test_a_zones_loss_is_not_survived_if_no_other_can_save_to_the_bucket() -> None:
    access = replace(new_farm().store.access, has_bucket=True)
    reports = whole_reports(access)
    for store in access.stores:
        reports[store.name] = replace(reports[store.name], is_whole=store.zone == "a")
    assert zones_at_risk(access, reports) == "a"
