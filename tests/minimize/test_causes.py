import random

import msgspec
import pytest
from msgspec.structs import replace

from tests.minimize.planted import Bug
from tests.report.examples import trace_of
from winnow.fuzz.steering import Steering
from winnow.minimize.causes import MOST_CAUSE_INPUTS, Cause, CauseMatcher, cause_of
from winnow.minimize.outline import Outline, OutlinedInput, outline_of
from winnow.night.book import Book
from winnow.replay.attempt import Gap, Subsequence
from winnow.replay.graph import END
from winnow.trace.scenarios.lines import Line


def outline_with(*inputs: str) -> Outline:
    """Each is like "link-down link 3-4". The witness is at link 1-2."""
    outlined = (
        OutlinedInput(number, number, number, 0.1, kind=kind, touched=(thing,))
        for number, (kind, thing) in enumerate(each.split(" ", 1) for each in inputs)
    )
    return replace(Bug(1, ()).outline(), inputs=tuple(outlined))


def cause_made_of(*inputs: str, gaps: tuple[Gap, ...] = ()) -> Cause:
    cause = cause_of(outline_with(*inputs), Subsequence(tuple(range(len(inputs))), gaps=gaps))
    assert cause is not None
    return cause


def _best(cause: Cause, *inputs: str) -> tuple[int, ...] | None:
    return next((each.inputs for each in CauseMatcher(outline_with(*inputs)).matches(cause)), None)


FLAP = cause_made_of("link-down link 7-8", "link-up link 7-8")


def test_inputs_that_touched_one_thing_must_do_so_in_a_match() -> None:
    noisy = ("link-down link 3-4", "link-down link 5-6", "host-move host h1", "link-up link 3-4")
    assert _best(FLAP, *noisy) == (0, 3)
    assert _best(FLAP, *noisy[1:]) is None


def test_a_match_keeps_the_order_of_the_cause() -> None:
    assert _best(FLAP, "link-up link 3-4", "link-down link 3-4") is None


def test_an_input_at_the_witness_is_matched_with_one_at_the_witness() -> None:
    cause = cause_made_of("switch-down switch 9", "link-down link 1-2")
    assert _best(cause, "switch-down switch 4", "link-down link 1-2", "link-down link 5-6") == (
        0,
        1,
    )


def test_a_match_gets_the_time_that_its_cause_needed() -> None:
    cause = cause_made_of("switch-down switch 9", gaps=(Gap(END, 2.0), Gap(0, 0.5)))
    (match,) = CauseMatcher(outline_with("link-up link 3-4", "switch-down switch 4")).matches(cause)
    assert match == Subsequence((1,), gaps=(Gap(END, 2.0), Gap(1, 0.5)))


def test_a_cause_is_the_same_wherever_it_happened_and_after_the_ledger() -> None:
    elsewhere = cause_made_of("link-down link 1-2", "link-up link 1-2")
    assert msgspec.json.decode(msgspec.json.encode(elsewhere), type=Cause) == elsewhere
    assert elsewhere.identity() == FLAP.identity()
    assert cause_made_of("link-down link 1-2", "link-up link 3-4").identity() != FLAP.identity()


def test_a_result_that_is_mostly_noise_has_no_cause() -> None:
    count = MOST_CAUSE_INPUTS + 1
    outline = outline_with(*["host-move host h1"] * count)
    assert cause_of(outline, Subsequence(tuple(range(count)))) is None


def _in_bursts(*bursts: list[str]) -> Outline:
    outline = outline_with(*(each for burst in bursts for each in burst))
    numbers = (number for number, burst in enumerate(bursts) for _ in burst)
    inputs = (replace(each, burst=next(numbers)) for each in outline.inputs)
    return replace(outline, inputs=tuple(inputs))


def _ends_like(cause: Outline, *bursts: list[str]) -> bool:
    known = cause_of(cause, Subsequence(tuple(range(len(cause.inputs)))))
    assert known is not None
    return CauseMatcher(_in_bursts(*bursts)).ends_like(known)


DOWN, UP, KILL = "link-down link 1-2", "link-up link 1-2", "controller-crash replicas"


def test_a_trace_ends_like_a_cause_if_it_does_the_same_to_the_witness_in_the_same_rush() -> None:
    race = _in_bursts([DOWN], [UP, "hold message", DOWN])
    assert _ends_like(race, [DOWN, UP, DOWN], [KILL], [UP, "link-up link 3-4", DOWN], [KILL])
    assert not _ends_like(race, [DOWN], [UP], [KILL, DOWN])
    assert not _ends_like(race, [DOWN], [UP, DOWN, UP])
    assert not _ends_like(race, ["link-down link 3-4"], ["link-up link 3-4", DOWN])


def test_a_trace_that_ends_like_a_cause_has_the_rest_of_its_last_burst_too() -> None:
    failover = _in_bursts([KILL, DOWN])
    assert _ends_like(failover, [DOWN], [UP], [KILL, DOWN])
    assert not _ends_like(failover, [KILL], [DOWN])


def test_nothing_ends_like_a_cause_that_leaves_the_witness_alone() -> None:
    assert not _ends_like(_in_bursts([KILL]), [KILL])


def test_it_makes_no_difference_where_in_its_burst_a_drop_was_laid() -> None:
    def in_one_burst(*inputs: str) -> Outline:
        outline = outline_with(*inputs)
        return replace(outline, inputs=tuple(replace(each, burst=0) for each in outline.inputs))

    inputs = ("switch-down switch 4", "drop ROLE_REQUEST", "switch-up switch 4")
    early, late = in_one_burst(inputs[1], inputs[0], inputs[2]), in_one_burst(*inputs)
    cause = cause_of(early, Subsequence((0, 1, 2)))
    assert cause is not None and cause == cause_of(late, Subsequence((0, 1, 2)))
    assert [each.inputs for each in CauseMatcher(late).matches(cause)] == [(0, 1, 2)]


def test_it_makes_no_difference_whether_a_drop_named_its_switch() -> None:
    named = cause_made_of("switch-down switch 4", "drop switch 4", "switch-up switch 4")
    anywhere = ("switch-down switch 7", "drop ROLE_REQUEST", "switch-up switch 7")
    assert named.identity() == cause_made_of(*anywhere).identity()
    assert _best(named, *anywhere) == (0, 1, 2)


@pytest.mark.parametrize(
    ("known", "other"),
    [
        (Line("apply", name="deny"), Line("apply", name="mirror")),
        [Line("controller-crash", replica=0, process=name) for name in ("database", "agent")],
        [Line("run", replica=0, command=(word,)) for word in ("reload", "compact")],
    ],
)
def test_a_cause_is_known_again_and_steered_round_only_in_the_same_input(
    known: Line, other: Line
) -> None:
    cause = cause_of(outline_of(trace_of(known)), Subsequence((0,)))
    assert cause is not None
    book = Book.opened(["ring:4"])
    book.steer_round([(cause, 0)])
    for line in (known, other):
        steering = Steering(random.Random(1), [replace(book.triggers[0], share_let_through=0)])
        steering.master = 0
        assert bool(CauseMatcher(outline_of(trace_of(line))).matches(cause)) is (line is known)
        assert steering.admit([line]) is (line is other)


def test_a_drop_may_come_a_burst_later_than_it_did_in_the_known_result() -> None:
    known = cause_made_of("drop ROLE_REQUEST", "switch-down switch 4", "switch-up switch 4")
    later = ("switch-down switch 7", "drop ROLE_REQUEST", "switch-up switch 7")
    assert _best(known, *later) == (0, 1, 2)
