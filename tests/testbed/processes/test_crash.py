from winnow.testbed.processes.crash import crash_violation


def place(*log: str) -> str:
    return crash_violation(0, 3, log).witnesses[0].place


def test_an_error_that_the_controller_lived_through_does_not_name_its_crash() -> None:
    assert place("error from switch 3", "installed the default route", "leader is 2") == place()


def test_last_words_and_a_panic_tell_crashes_apart() -> None:
    assert place("leader is 2", "error: no route for 7", "  at route") == "error: no route for #"
    assert place("panic: nil map", "", "goroutine 1 [running]:", "main.main()") == "panic: nil map"


def test_a_line_that_only_repeats_the_signal_does_not_make_another_crash() -> None:
    last_words = "00004|fatal_signal|WARN|terminating with signal 11 (Segmentation fault)"
    assert crash_violation(0, -11, [last_words]) == crash_violation(0, -11, [])
