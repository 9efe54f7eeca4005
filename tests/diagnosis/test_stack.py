import pytest
from msgspec.structs import replace

from tests.diagnosis.test_pattern import crash, traceback_through
from winnow.diagnosis.stack import stack_of


def test_a_python_stack_is_the_same_in_another_folder_and_build() -> None:
    log = traceback_through("route")
    moved = log.replace("/a/", "/c/d/").replace("line 9", "line 11")
    expected = ["b.py route check()", "b.py check assert is_sound"]
    assert stack_of(crash(log=log)) == stack_of(crash(log=moved)) == expected


def test_an_error_that_it_lived_through_is_no_part_of_the_stack() -> None:
    log = traceback_through("route")
    assert stack_of(crash(log=traceback_through("poll") + log)) == stack_of(crash(log=log))


@pytest.mark.parametrize(
    ("log", "stack"),
    [
        (
            "main.go:5: up\npanic: nil map\n\nmain.route()\n\t/src/route.go:12 +0x1d\n",
            ["route.go:12"],
        ),
        ("java.lang.NullPointerException\n\tat a.Links.up(Links.java:7)\n", ["Links.java:7"]),
        ("ofctl: lib/table.c:88: insert: Assertion `row' failed.\n", ["table.c:88"]),
        ("fatal: cannot reach example.com:6653\n", []),
        ("", []),
    ],
)
def test_places_in_the_source_are_read_in_other_languages(log: str, stack: list[str]) -> None:
    assert stack_of(crash(log=log)) == stack


def test_the_same_error_in_another_replicas_log_does_not_lend_its_stack() -> None:
    alone = crash(log=traceback_through("route"))
    tails = (traceback_through("poll"), alone.summary.log_tails[1])
    beside = replace(alone, summary=replace(alone.summary, log_tails=tails))
    assert stack_of(beside) == stack_of(alone)
