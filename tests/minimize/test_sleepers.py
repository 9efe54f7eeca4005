from winnow.minimize.local.sleepers import Sleepers
from winnow.replay.attempt import Attempt, Subsequence

LEAD, UNKNOWN = Subsequence((1, 2)), Subsequence((3,))


def test_a_replay_in_real_time_lends_its_slot_once_its_last_input_is_in() -> None:
    sleepers = Sleepers(grace_s=2.0)
    sleepers.learn(Attempt("reproduced", LEAD.identity(), seconds=0.7, skipped_s=2.2))
    sleepers.note_start(7, LEAD, now_s=10.0)
    sleepers.note_start(8, UNKNOWN, now_s=10.0)
    assert [sleepers.asleep([7, 8], now_s) for now_s in (10.8, 11.0)] == [[], [7]]
    assert not sleepers.asleep([8], 11.0)
    sleepers.learn(Attempt("inconclusive", LEAD.identity(), was_starved=True))
    assert not sleepers.asleep([7, 8], 11.0)


def test_a_replay_keeps_its_slot_until_the_violation_has_had_time_to_show() -> None:
    """A replay that starts beside it any sooner can spoil a race that follows the last input."""
    sleepers = Sleepers(grace_s=2.0)
    sleepers.learn(Attempt("reproduced", LEAD.identity(), seconds=0.7, skipped_s=2.2, late_s=0.4))
    sleepers.note_start(7, LEAD, now_s=10.0)
    assert [sleepers.asleep([7], now_s) for now_s in (11.3, 11.6)] == [[], [7]]
