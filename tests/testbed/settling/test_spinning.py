from winnow.testbed.settling.spinning import SpinWatch


def test_a_busy_spell_counts_against_a_replica_only_while_it_lasts() -> None:
    watch = SpinWatch(0.3, lambda _: None)
    watch.note_started()
    for now_s in (0.0, 1.0):
        watch.are_idle([0], lambda _: False, "no news", now_s)
    unjudged = f"after input 7, {watch.doubt}"
    assert watch.doubt and not watch.was_a_passing_spell(unjudged)
    watch.note_asleep()
    assert watch.was_a_passing_spell(unjudged)
    assert not watch.was_a_passing_spell("after input 3, replica 0 is deadlocked")
