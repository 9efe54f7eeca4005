from winnow.testbed.wire.quiet import PATIENT_S, Quiet


def _burst(quiet: Quiet, pause_s: float) -> None:
    quiet.restart()
    quiet.idle_clock_s += pause_s
    quiet.worked()
    quiet.learn()


def test_the_delay_comes_down_to_a_little_over_the_controllers_longest_habit() -> None:
    quiet = Quiet(longest_s=1.0, known_s=None)
    assert quiet.delay_s == PATIENT_S
    for pause_s in [0.005, 0.010, 0.015] * 5:
        _burst(quiet, pause_s)
    assert 0.015 < quiet.delay_s < 0.03


def test_one_slow_repair_does_not_slow_every_settle() -> None:
    quiet = Quiet(longest_s=1.0, known_s=None)
    for pause_s in [0.010] * 6 + [0.4] + [0.010] * 6:
        _burst(quiet, pause_s)
    assert quiet.delay_s < 0.03


def test_a_long_pause_before_each_write_is_a_habit_though_few_inputs_bring_one() -> None:
    quiet = Quiet(longest_s=1.0, known_s=None)
    for _ in range(3):
        for _ in range(20):
            _burst(quiet, 0.005)
        quiet.restart()
        quiet.idle_clock_s += 0.08
        quiet.wrote()
        quiet.learn()
    assert quiet.delay_s > 0.08


def test_a_dozen_inputs_that_bring_no_work_do_not_end_the_patience() -> None:
    quiet = Quiet(longest_s=1.0, known_s=None)
    for _ in range(12):
        _burst(quiet, 0.0)
    assert quiet.delay_s > 0.08


def test_a_slow_controller_is_given_its_time() -> None:
    quiet = Quiet(longest_s=1.0, known_s=None)
    _burst(quiet, 0.3)
    assert quiet.delay_s > 0.3


def test_heartbeats_stop_counting_as_work_but_news_does_not() -> None:
    quiet = Quiet(longest_s=1.0, known_s=None)
    for beat in range(8):
        quiet.idle_clock_s += 0.05
        quiet.heard_peer(~0, ~1, b"beat %d\n" % beat, now_s=beat * 0.05)
    assert quiet.pause_s > 0.2
    quiet.heard_peer(~0, ~1, b"commit 7\n", now_s=0.4)
    assert quiet.pause_s == 0


def test_writes_that_a_timer_brings_now_and_then_do_not_feed_the_delay() -> None:
    quiet = Quiet(longest_s=4.0, known_s=None)
    for burst in range(60):
        quiet.restart()
        quiet.idle_clock_s += 0.95 * quiet.delay_s if burst % 3 == 0 else 0.001
        quiet.wrote()
        quiet.learn()
    assert quiet.delay_s < 0.2
    assert quiet.patient_s > quiet.delay_s
