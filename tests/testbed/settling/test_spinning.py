from winnow.testbed.health.spinning import SpinWatch


def test_a_busy_spell_counts_against_a_replica_only_while_it_lasts() -> None:
    watch = SpinWatch(0.3, lambda _: None)
    watch.note_started()
    for now_s in (0.0, 1.0):
        watch.are_idle([0], lambda _: False, "no news", now_s)
    assert watch.doubt and watch.may_have_looped
    watch.note_asleep()
    assert watch.doubt and not watch.may_have_looped
