"""Five stores that greet each other, with no network and no real time."""

import copy
import itertools
from collections.abc import Sequence

import pytest

from bench.storage.rig import STORES
from winnow.farm.launcher.witnesses import WentBackError, Witnesses

LAGGARDS, HOLDERS = ("store1", "store2"), ("store4", "store5")
TICK_S = 0.25


class Farm:
    def __init__(self) -> None:
        self.clocks_s = {name: 1000.0 * number for number, name in enumerate(STORES)}
        self.rates = dict.fromkeys(STORES, 1.0)
        self.stores = {name: Witnesses(name, 0, self.clocks_s[name]) for name in STORES}
        self.counted: set[tuple[str, str]] = set()  # who has counted whom as in touch
        self.run(5, STORES)

    def run(self, seconds: float, *sides: Sequence[str]) -> None:
        """A store that is on no side is paused."""
        self.counted = set()
        for _ in range(int(seconds / TICK_S)):
            for name in STORES:
                self.clocks_s[name] += TICK_S * self.rates[name]
            for side in sides:
                greetings = {name: self.stores[name].greet(self.clocks_s[name]) for name in side}
                for name, peer in itertools.permutations(side, 2):
                    if self.stores[name].hear(peer, greetings[peer], self.clocks_s[name]):
                        self.counted.add((name, peer))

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
    farm.run(alone_s, LAGGARDS, ["store3"])
    if lag_begins_s == 0 and not clock_goes_back:
        # What docs/guarantees.md says is left: to all three, this is exactly like a pause.
        farm.run(10, (*LAGGARDS, "store3"))
        with pytest.raises(WentBackError, match="remembers more"):
            farm.run(TICK_S, STORES)
        return
    with pytest.raises(WentBackError):
        farm.run(10, (*LAGGARDS, "store3"))
    assert not {(laggard, "store3") for laggard in LAGGARDS} & farm.counted


def test_a_later_run_is_remembered_though_its_machine_s_clock_was_behind() -> None:
    farm = Farm()
    snapshot, saved_at_s = farm.stores["store3"], farm.clocks_s["store3"]
    farm.stores["store3"], farm.clocks_s["store3"] = Witnesses("store3", 7, 0.0), 0.0
    farm.run(2, STORES)
    farm.stores["store3"], farm.clocks_s["store3"] = snapshot, saved_at_s + 2
    with pytest.raises(WentBackError, match="remembers more"):
        farm.run(TICK_S, (*LAGGARDS, "store3"))


@pytest.mark.parametrize("awake", [STORES, STORES[:3], STORES[:2], STORES[:1], ()])
def test_a_pause_is_no_jump_though_two_stores_never_wake_from_it(awake: Sequence[str]) -> None:
    farm = Farm()
    farm.run(600, awake)
    farm.run(10, STORES[:3])
    assert farm.are_in_touch(*STORES[:3])


def test_nor_is_a_pause_of_a_store_that_is_cut_off() -> None:
    farm = Farm()
    farm.run(20, LAGGARDS, ("store3", *HOLDERS))
    farm.run(20, ["store2"], ("store3", *HOLDERS))
    farm.run(10, (*LAGGARDS, "store3"))
    assert farm.are_in_touch(*LAGGARDS, "store3")


def test_nor_a_pause_while_the_others_restart() -> None:
    farm = Farm()
    farm.run(20, (*LAGGARDS, *HOLDERS))
    for name in LAGGARDS:
        farm.stores[name], farm.clocks_s[name] = Witnesses(name, 9, 1e6), 1e6
    farm.run(10, (*LAGGARDS, "store3"))
    assert farm.are_in_touch(*LAGGARDS, "store3")


def test_nor_a_long_partition_between_clocks_that_drift() -> None:
    farm = Farm()
    farm.rates["store3"] = 0.995
    farm.run(1000, LAGGARDS, ("store3", *HOLDERS))
    farm.run(10, STORES)
    assert farm.are_in_touch(*STORES)
