from winnow.farm.launcher.server import RaftState
from winnow.farm.launcher.standing import (
    CURRENT_S,
    SWAMPED_S,
    DeadEnds,
    Pace,
    is_dead_end,
    is_only_swamped,
)
from winnow.farm.store.roll_call import Report


def at(*positions: int) -> list[Report]:
    return [Report("other", "serving", positions={"ledger": each}) for each in positions]


def applied(term: int, damaged: tuple[str, ...] = ()) -> list[Report]:
    return [Report("other", "serving", applied_terms={"ledger": term}, damaged=damaged)]


def test_a_log_is_a_dead_end_only_once_a_later_term_has_been_applied_elsewhere() -> None:
    assert is_dead_end("ledger", 4, 100, applied(5))
    assert not is_dead_end("ledger", 4, 100, applied(4))
    assert not is_dead_end("ledger", 4, 100, [])
    assert not is_dead_end("blobs0", 4, 100, applied(5))


def test_no_log_is_dropped_on_the_word_of_a_damaged_replica() -> None:
    assert not is_dead_end("ledger", 4, 100, applied(5, damaged=("ledger",)))


def test_a_replica_that_only_missed_writes_is_left_to_catch_up() -> None:
    assert not is_dead_end("ledger", 4, 0, applied(5))


def ages_s(*terms_and_ends: tuple[int, int]) -> dict[str, float]:
    """Of a log of term 4 that is looked at each second, while term 5 is applied elsewhere."""
    dead_ends, ages = DeadEnds(), {}
    for second, (term, last_index) in enumerate(terms_and_ends):
        state = RaftState(term, last_term=4, last_index=last_index, committed=10, applied=10)
        ages = dead_ends.ages_s({"ledger": state}, applied(5), second)
    return ages


def test_a_log_that_the_old_leader_fed_is_a_dead_end_while_nats_walks_it_back() -> None:
    assert ages_s((4, 50), (4, 60), (5, 70), (5, 69)) == {"ledger": 3}


def test_a_log_that_the_new_leader_is_filling_is_no_dead_end_even_if_that_stalls() -> None:
    assert ages_s((5, 10), (5, 60), (5, 60), (5, 60)) == {}


def test_a_replica_that_could_not_be_compared_with_a_quorum_is_not_current() -> None:
    pace = Pace(["ledger"])
    pace.compare({"ledger": 10}, at(10), now_s=0)
    assert pace.behind(0) == {"ledger"}
    pace.compare({"ledger": 10}, at(10, 10), now_s=1)
    assert not pace.behind(1)
    assert pace.behind(2 + CURRENT_S) == {"ledger"}


def test_a_replica_that_is_always_a_moment_behind_a_busy_stream_is_current() -> None:
    pace = Pace(["ledger"])
    for second in range(20):
        pace.compare({"ledger": 100 * second}, at(100 * second + 50, 0), now_s=second)
        assert second == 0 or not pace.behind(second)


def test_a_replica_that_moves_but_does_not_keep_up_is_behind() -> None:
    pace = Pace(["ledger"])
    for second in range(20):
        pace.compare({"ledger": 50 * second}, at(100 * second, 100 * second), now_s=second)
    assert pace.behind(19) == {"ledger"}


def test_writes_to_other_streams_do_not_excuse_a_frozen_one_for_ever() -> None:
    unwritten_s = {"ledger": 1000.0, "blobs0": 1.0}
    assert is_only_swamped("ledger", SWAMPED_S - 1, unwritten_s)
    assert not is_only_swamped("ledger", SWAMPED_S + 1, unwritten_s)
    assert is_only_swamped("blobs0", SWAMPED_S + 1, unwritten_s)
