"""Stores that greet each other, with no network and no real time."""

import contextlib
import copy
import itertools
from collections.abc import Sequence

import pytest

from bench.storage.rig import STORES
from winnow.farm.storage.ledger.witnesses import WentBackError, Witnesses

LAGGARDS, HOLDERS = ("store1", "store2"), ("store4", "store5")
THE_THREE = (*LAGGARDS, "store3")
SIX, THE_FOUR = (*STORES, "store6"), (*THE_THREE, "store6")
TICK_S = 0.25


class Farm:
    def __init__(self, age_s: float = 5, names: Sequence[str] = STORES) -> None:
        self.clocks_s = {name: 1000.0 * number for number, name in enumerate(names)}
        self.rates = dict.fromkeys(names, 1.0)
        self.stores = {name: Witnesses(name, (0, 1, 0), self.clocks_s[name]) for name in names}
        self.counted: set[tuple[str, str]] = set()  # who has counted whom as in touch
        self.run(age_s, names)

    def run(self, seconds: float, *sides: Sequence[str]) -> None:
        """A store that is on no side says nothing, though its machine runs."""
        self.counted = set()
        for _ in range(int(seconds / TICK_S)):
            for name in self.stores:
                self.clocks_s[name] += TICK_S * self.rates[name]
                self.stores[name].tick(self.clocks_s[name])
            for side in sides:
                greetings = {name: self.stores[name].greet(self.clocks_s[name]) for name in side}
                for name, peer in itertools.permutations(side, 2):
                    if self.stores[name].hear(peer, greetings[peer], self.clocks_s[name]):
                        self.counted.add((name, peer))

    def restart(self, name: str) -> None:
        self.stores[name] = Witnesses(name, (0, 1, 9), self.clocks_s[name])

    def snapshot(self, name: str) -> tuple[Witnesses, float]:
        return copy.deepcopy(self.stores[name]), self.clocks_s[name]

    def makes_a_quorum_with_the_laggards(self) -> bool:
        with contextlib.suppress(WentBackError):
            self.run(10, THE_THREE)
        return any("store3" in pair for pair in self.counted)

    def are_in_touch(self, *names: str) -> bool:
        return self.counted >= set(itertools.permutations(names, 2))


@pytest.mark.parametrize("clock_goes_back", [True, False])
@pytest.mark.parametrize("lag_begins_s", [-10, 0, 10])
@pytest.mark.parametrize("alone_s", [0, 100])
def test_a_reverted_store_finds_out_before_two_laggards_count_on_it(
    clock_goes_back: bool, lag_begins_s: int, alone_s: int
) -> None:
    """`lag_begins_s` is from the snapshot. After `alone_s`, its clock is past all that it said."""
    farm = Farm()
    farm.run(max(0, -lag_begins_s), LAGGARDS, ("store3", *HOLDERS))
    snapshot, saved_at_s = copy.deepcopy(farm.stores["store3"]), farm.clocks_s["store3"]
    farm.run(max(0, lag_begins_s), STORES)
    farm.run(20, LAGGARDS, ("store3", *HOLDERS))
    farm.stores["store3"] = snapshot
    if clock_goes_back:
        farm.clocks_s["store3"] = saved_at_s
    with pytest.raises(WentBackError):
        farm.run(alone_s, LAGGARDS, ["store3"])
        farm.run(10, (*LAGGARDS, "store3"))
    assert not {(laggard, "store3") for laggard in LAGGARDS} & farm.counted


def test_a_later_run_is_remembered_though_its_machine_s_clock_was_behind() -> None:
    farm = Farm()
    snapshot, saved_at_s = farm.stores["store3"], farm.clocks_s["store3"]
    farm.stores["store3"], farm.clocks_s["store3"] = Witnesses("store3", (0, 1, 7), 0.0), 0.0
    farm.run(2, STORES)
    farm.stores["store3"], farm.clocks_s["store3"] = snapshot, saved_at_s + 2
    with pytest.raises(WentBackError, match="remembers more"):
        farm.run(TICK_S, (*LAGGARDS, "store3"))


def test_a_revert_is_noticed_if_the_laggards_have_restarted_since_and_have_met_it() -> None:
    """Its clock goes back with it, as is usual, and it is alone for a minute after the revert."""
    farm = Farm()
    snapshot = farm.snapshot("store3")
    for name in LAGGARDS:  # a rolling restart, before which the operator took the snapshot
        farm.restart(name)
        farm.run(10, STORES)
        assert farm.are_in_touch(*STORES)
    farm.run(20, LAGGARDS, ("store3", *HOLDERS))
    farm.stores["store3"], farm.clocks_s["store3"] = snapshot
    farm.run(60, LAGGARDS, ["store3"])
    with pytest.raises(WentBackError, match="remembers more"):
        farm.run(TICK_S, THE_THREE)


@pytest.mark.parametrize("restarted", [LAGGARDS, LAGGARDS[:1]])
def test_a_revert_is_noticed_if_the_laggards_have_restarted_without_meeting_it(
    restarted: Sequence[str],
) -> None:
    farm = Farm()
    snapshot = farm.snapshot("store3")
    for name in restarted:
        farm.restart(name)
        farm.run(10, (*LAGGARDS, *HOLDERS))
    farm.run(20, LAGGARDS, ("store3", *HOLDERS))
    farm.stores["store3"], farm.clocks_s["store3"] = snapshot
    assert not farm.makes_a_quorum_with_the_laggards()


@pytest.mark.parametrize("is_a_founder", [True, False])
def test_a_store_reverted_to_before_it_had_met_anyone_is_not_counted(is_a_founder: bool) -> None:
    farm = Farm(age_s=0 if is_a_founder else 5)
    if not is_a_founder:
        farm.restart("store3")
    snapshot = farm.snapshot("store3")
    with contextlib.suppress(WentBackError):  # a store that returns does not even get that far
        farm.run(20, LAGGARDS, ("store3", *HOLDERS))
    farm.stores["store3"], farm.clocks_s["store3"] = snapshot
    assert not farm.makes_a_quorum_with_the_laggards()


def test_a_store_reverted_by_less_than_clocks_drift_in_a_long_partition_is_not_counted() -> None:
    farm = Farm()
    farm.run(3000, LAGGARDS, ("store3", *HOLDERS))
    snapshot = farm.snapshot("store3")
    farm.run(20, LAGGARDS, ("store3", *HOLDERS))
    farm.stores["store3"], farm.clocks_s["store3"] = snapshot
    assert not farm.makes_a_quorum_with_the_laggards()


def test_a_machine_that_has_stood_still_assumes_the_worst() -> None:
    farm = Farm()
    farm.clocks_s = {name: clock_s + 4 for name, clock_s in farm.clocks_s.items()}
    with pytest.raises(WentBackError, match="stood still"):
        farm.run(TICK_S, STORES)


@pytest.mark.parametrize("awake", [STORES, STORES[:3], STORES[:2], STORES[:1], ()])
def test_a_silence_is_no_jump_though_two_stores_never_end_theirs(awake: Sequence[str]) -> None:
    """As when a launcher waits for its disk."""
    farm = Farm()
    farm.run(60, awake)
    farm.run(10, STORES[:3])
    assert farm.are_in_touch(*STORES[:3])


def test_the_silence_of_a_store_that_is_cut_off_is_not_taken_for_a_revert() -> None:
    farm = Farm()
    farm.run(20, LAGGARDS, ("store3", *HOLDERS))
    farm.run(20, ["store2"], ("store3", *HOLDERS))
    farm.run(10, THE_THREE)
    assert farm.are_in_touch(*THE_THREE)


def test_four_stores_meet_though_one_was_silent_while_two_others_restarted() -> None:
    farm = Farm()
    farm.run(600, (*LAGGARDS, *HOLDERS))
    for name in LAGGARDS:
        farm.restart(name)
    farm.run(10, STORES[:4])
    assert farm.are_in_touch(*STORES[:4])


def test_three_founders_meet_though_two_were_lost_before_anyone_had_met_them() -> None:
    farm = Farm(age_s=0)
    farm.run(10, THE_THREE)
    assert farm.are_in_touch(*THE_THREE)


def test_a_long_partition_between_clocks_that_drift_is_not_taken_for_a_revert() -> None:
    farm = Farm()
    farm.rates["store3"] = 0.995
    farm.run(1000, LAGGARDS, ("store3", *HOLDERS))
    farm.run(10, STORES)
    assert farm.are_in_touch(*STORES)


def test_four_of_six_meet_again_after_one_was_cut_off_for_two_minutes_while_two_were_lost() -> None:
    farm = Farm(names=SIX)
    farm.run(120, (*LAGGARDS, "store6"), ["store3"])
    farm.run(10, THE_FOUR)
    assert farm.are_in_touch(*THE_FOUR)


def test_four_of_six_meet_if_one_restarted_during_a_cut_and_two_are_lost_as_it_heals() -> None:
    farm = Farm(names=SIX)
    farm.restart("store1")
    farm.run(30, (*LAGGARDS, *HOLDERS, "store6"), ["store3"])
    farm.run(10, THE_FOUR)
    assert farm.are_in_touch(*THE_FOUR)
