from msgspec.structs import replace

from winnow.replay.sameness import same_violation
from winnow.trace.violation import Violation, Witness


def blackhole(kind: str, place: str, after: int = 9, suspects: tuple[str, ...] = ()) -> Violation:
    witness = Witness(kind, place, "", hosts=("h0", f"h{after}"))
    return Violation("blackhole", (witness,), after, since_input=after // 5 * 5, suspects=suspects)


def test_other_hosts_behind_the_same_fault_are_the_same_violation() -> None:
    assert same_violation(blackhole("dead-link", "link 1-2"), blackhole("dead-link", "link 1-2", 2))


def test_another_fault_is_another_violation() -> None:
    assert not same_violation(
        blackhole("dead-link", "link 1-2"), blackhole("dead-link", "link 3-4")
    )


def test_another_way_to_break_the_invariant_is_another_violation() -> None:
    assert not same_violation(
        blackhole("no-entry", "switch 1"), blackhole("drop-entry", "switch 1")
    )


def test_another_path_may_end_elsewhere_but_only_after_the_same_burst() -> None:
    recorded = blackhole("no-entry", "switch 1")
    assert same_violation(recorded, blackhole("no-entry", "switch 2", after=7))
    assert not same_violation(recorded, blackhole("no-entry", "switch 2", after=3))


def test_frames_for_one_host_that_are_lost_in_one_way_are_one_fault_wherever_they_end() -> None:
    recorded = blackhole("no-entry", "switch 1")
    assert same_violation(recorded, replace(blackhole("no-entry", "switch 2"), after_input=1))


def test_one_host_sought_at_another_empty_port_is_the_same_but_another_host_is_not() -> None:
    recorded = blackhole("empty-port", "port 1:3")
    assert same_violation(recorded, blackhole("empty-port", "port 2:3"))
    assert not same_violation(recorded, blackhole("empty-port", "port 2:3", after=8))


def test_a_switch_that_an_input_named_is_no_accident_of_the_path() -> None:
    recorded = blackhole("no-entry", "switch 1", suspects=("switch 1",))
    assert not same_violation(recorded, blackhole("no-entry", "switch 2"))
