"""The phases of a replica."""

from winnow.testbed.openflow.phases import Phase, ReplicaHealth, Sign


def after(*signs: Sign) -> ReplicaHealth:
    health = ReplicaHealth()
    for sign in signs:
        health.saw(sign)
    return health


def test_a_replica_loads_only_between_a_restart_and_its_first_word() -> None:
    assert after(Sign.ACCEPTS).phase is Phase.UP
    assert after(Sign.ENDS, Sign.ACCEPTS).phase is Phase.LOADING
    assert after(Sign.ENDS, Sign.ACCEPTS, Sign.SPEAKS, Sign.ACCEPTS).phase is Phase.UP


def test_a_new_connection_does_not_make_a_standby_load_again() -> None:
    assert after(Sign.ENDS, Sign.ACCEPTS, Sign.STANDS_BY, Sign.ACCEPTS).phase is Phase.STANDING_BY


def test_an_overdue_replica_may_still_come_back() -> None:
    assert not after(Sign.ENDS, Sign.TIMES_OUT).has_listened
    assert after(Sign.ENDS, Sign.TIMES_OUT, Sign.ACCEPTS).has_listened


def test_each_life_has_all_of_startup_to_load() -> None:
    health = ReplicaHealth()
    for _ in range(2):
        health.saw(Sign.ENDS)
        health.saw(Sign.ACCEPTS)
        health.loaded_for(20, startup_s=30)
        is_loading_at_first = health.phase is Phase.LOADING
        health.loaded_for(20, startup_s=30)
        assert is_loading_at_first and health.phase is Phase.UP
