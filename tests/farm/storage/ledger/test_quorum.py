"""The rule that says which stores may start an epoch by themselves."""

import itertools

import pytest
from msgspec import structs

from winnow.farm.config import StoreAddress
from winnow.farm.storage.access.calls import Epoch, Head, Report
from winnow.farm.storage.access.members import Members, with_a_new_identity
from winnow.farm.storage.ledger.quorum import obstacle, why_not_admitted

STORES = tuple(StoreAddress(f"store{number}", "a", 1, 2, 3, 4) for number in range(1, 7))
FIVE, SIX = Members(STORES, 5), Members(STORES, 6)


def reports_of(states: str, voter_count: int | None = None) -> dict[str, Report]:
    """Each store is `s`ure, has `r`estarted, is `e`mpty or `d`amaged, or is absent (`-`)."""
    sound = Head(Epoch(0, 4, "", SIX.voters_identities[: voter_count or len(states)]), 900, "a")
    named = {store.name: state for store, state in zip(STORES, states, strict=False)}
    sure = frozenset(name for name, state in named.items() if state == "s")
    return {
        name: Report(
            name,
            "waiting",
            head={"e": Head(), "d": None}.get(state, sound),
            is_sure=name in sure,
            hears=sure - {name} if name in sure else frozenset(),
        )
        for name, state in named.items()
        if state != "-"
    }


@pytest.mark.parametrize(
    ("states", "reason"),
    [
        ("rrrr-", "waiting for store5"),
        ("eee--", "waiting for store4, store5"),
        ("ssr--", "waiting for store4, store5"),
        ("ederr", "waiting for an operator"),
        ("ddddd", "waiting for an operator"),
        *((states, None) for states in ("edrrr", "eeeee", "ssss-", "ssse-")),
        ("sss--", "waiting for store4, store5"),
        ("sss---", "waiting for store4, store5, store6"),
        ("ssrr--", "waiting for store5, store6"),
        ("eeeee-", "waiting for store6"),
        ("eeerr-", "waiting for store6"),
        ("eeerrr", "waiting for an operator"),
        *((states, None) for states in ("ssss--", "rrrrr-", "errrr-", "edrrrr", "eeeeee")),
        ("ssse--", "waiting for store5, store6"),
        ("edrrr-", "waiting for store6"),
    ],
)
def test_an_epoch_starts_unaided_only_if_a_sound_disk_must_have_each_write(
    states: str, reason: str | None
) -> None:
    found = obstacle(FIVE if len(states) == 5 else SIX, reports_of(states))
    assert found is None if reason is None else reason in str(found)


@pytest.mark.parametrize("members", [FIVE, SIX])
def test_the_rule_allows_just_the_groups_that_meet_every_quorum_despite_two_bad_disks(
    members: Members,
) -> None:
    count = members.voter_count
    for states in itertools.product("sr-", repeat=count):
        heard = {at for at, state in enumerate(states) if state != "-"}
        in_doubt = [at for at in heard if states[at] == "r"]
        is_safe = len(heard) >= members.quorum and all(
            heard.intersection(holders).difference(bad)
            for holders in itertools.combinations(range(count), members.majority)
            for bad in itertools.combinations(in_doubt, min(2, len(in_doubt)))
        )
        assert (obstacle(members, reports_of("".join(states))) is None) == is_safe


def test_two_stores_that_are_in_touch_only_with_each_other_are_not_taken_for_sure() -> None:
    """They may have been reverted together, and so still believe that they hear the others."""
    reports = reports_of("ssss--")
    for name, other in itertools.permutations(("store1", "store2")):
        reports[name] = structs.replace(reports[name], hears=frozenset({other}))
    assert obstacle(SIX, reports)


@pytest.mark.parametrize(
    ("states", "reason"),
    [
        ("sr--ss", "only store1 vouches for the last writes: waiting for store3, store4"),
        *((states, None) for states in ("ss--ss", "srr-ss", "srss--", "srs-s-")),
    ],
)
def test_two_that_were_left_out_make_no_quorum_with_one_sure_store_and_one_in_doubt(
    states: str, reason: str | None
) -> None:
    reports = reports_of(states)
    left_out = frozenset({"store5", "store6"})
    reports["store1"] = structs.replace(reports["store1"], left_out=left_out)
    assert obstacle(SIX, reports) == reason


def test_a_sixth_voter_is_no_witness_to_what_three_of_five_have_acknowledged() -> None:
    assert "waiting for store1" in str(obstacle(SIX, reports_of("-rrrre", voter_count=5)))
    assert obstacle(SIX, reports_of("-sssse", voter_count=5)) is None


def test_a_new_machine_is_admitted_only_by_a_quorum_of_the_former_voters() -> None:
    """Or its predecessor and the two absent stores could later go on with one empty disk."""
    replaced = Members((with_a_new_identity(STORES[0]), *STORES[1:]), 6)
    assert "waiting for store5, store6" in str(obstacle(replaced, reports_of("esss--")))
    assert obstacle(replaced, reports_of("errrr-")) is None


@pytest.mark.parametrize("count", [5, 6])
def test_no_admitted_list_leaves_enough_machines_to_go_on_under_an_earlier_one(count: int) -> None:
    """Each place has an `o`ld machine, or its store is `a`way for the change, or `p`resent."""
    first, admitted_count = Members(STORES, 6 if count == 6 else 5), 0
    for places in itertools.product("oap", repeat=count):
        listed = list(zip(STORES, places, strict=False))
        stores = tuple(with_a_new_identity(it) if place == "o" else it for it, place in listed)
        present = [store.name for store, place in listed if place != "a"]
        latest = structs.replace(first, stores=stores)
        if "o" not in places or why_not_admitted(latest, first.voters_identities, present, True):
            continue
        admitted_count += 1
        for bad_disks in itertools.combinations(range(count), 2):
            ignorant = "".join(
                "s" if place != "p" else "r" if at in bad_disks else "-"
                for at, place in enumerate(places)
            )
            assert obstacle(first, reports_of(ignorant))
    assert admitted_count >= count
