import itertools

import pytest

from winnow.farm.launcher.admission import GRACE_S, LISTEN_S, THROUGH_OTHERS_S, Way, decide
from winnow.farm.store.roll_call import Report

SERVING = Report("other", "serving", intact=True, in_touch=True)
CATCHING_UP = Report("other", "catching-up", intact=True, in_touch=True)
INTACT = Report("other", "waiting", intact=True)
OLD = Report("other", "waiting")


def way(
    *others: Report, waited_s: float = LISTEN_S, blank: bool = False, vouched: bool = True
) -> Way:
    return decide(intact=True, blank=blank, vouched=vouched, others=others, waited_s=waited_s).way


@pytest.mark.parametrize("blank", [False, True])
def test_a_disk_that_has_forgotten_never_gets_in_on_its_own(blank: bool) -> None:
    for count, waited_s in itertools.product(range(5), [0, GRACE_S, 10**6]):
        for others in itertools.product([SERVING, CATCHING_UP, INTACT, OLD], repeat=count):
            decision = decide(
                intact=False, blank=blank, vouched=True, others=others, waited_s=waited_s
            )
            assert decision.way is not Way.OWN_DISK


def test_even_a_good_disk_goes_through_the_others_while_they_have_a_quorum() -> None:
    assert way(SERVING, SERVING, SERVING) is Way.THROUGH_OTHERS
    assert way(SERVING, SERVING, SERVING, waited_s=THROUGH_OTHERS_S) is Way.OWN_DISK


def test_a_good_disk_does_not_wait_on_stores_that_need_its_vote() -> None:
    assert way(SERVING, SERVING, CATCHING_UP, INTACT) is Way.OWN_DISK


def test_a_cold_start_first_listens_for_coordinators() -> None:
    assert way(INTACT, INTACT, OLD, OLD, waited_s=0) is Way.WAIT
    assert way(INTACT, INTACT, OLD, OLD) is Way.OWN_DISK


def test_three_good_disks_start_without_the_rest_only_after_the_grace() -> None:
    assert way(INTACT, INTACT) is Way.WAIT
    assert way(INTACT, INTACT, waited_s=GRACE_S) is Way.OWN_DISK
    assert way(INTACT, OLD, waited_s=10**6) is Way.WAIT


def test_with_a_store_silent_it_takes_a_witness() -> None:
    assert way(INTACT, INTACT, INTACT, waited_s=10**6, vouched=False) is Way.WAIT
    assert way(INTACT, INTACT, INTACT, OLD, vouched=False) is Way.OWN_DISK


def test_three_empty_disks_never_found_a_new_farm_behind_the_backs_of_two() -> None:
    assert way(INTACT, INTACT, blank=True, waited_s=10**6) is Way.WAIT
    assert way(INTACT, INTACT, INTACT, INTACT, blank=True) is Way.OWN_DISK


def test_a_launcher_that_only_restarts_its_server_does_not_wait_for_silent_stores() -> None:
    others = [Report(name, "serving", intact=True) for name in ("store2", "store3")]
    for intact, way in [(True, Way.OWN_DISK), (False, Way.WAIT)]:
        decision = decide(
            intact=intact, blank=False, vouched=False, others=others, waited_s=1, has_stamped=True
        )
        assert decision.way is way
