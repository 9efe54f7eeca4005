from msgspec.structs import replace

from winnow.trace.sameness import causes_of, same_violation, with_followed_first
from winnow.trace.violation import Hop, Violation, Witness


def blackhole(kind: str, place: str, after: int = 9, suspects: tuple[str, ...] = ()) -> Violation:
    witness = Witness(kind, place, "", hosts=("h0", f"h{after}"), path=(Hop(1, 1),))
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


def test_one_entry_that_drops_a_frame_is_one_fault_though_the_controller_gets_a_copy() -> None:
    def dropped(kind: str, entry: str) -> Violation:
        return showing(replace(lost(kind, "switch 1", "h2"), entry=f"table=3 {entry}"))

    assert same_violation(dropped("not-passed-on", "vlan=1"), dropped("drop-entry", "vlan=1"))
    assert not same_violation(dropped("not-passed-on", "vlan=1"), dropped("drop-entry", "vlan=2"))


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


def lost(kind: str, place: str, *addressees: str, made_by: int | None = None) -> Witness:
    hosts = ("h0", addressees[0])
    return Witness(kind, place, "", hosts, (Hop(1, 1),), addressees=addressees, made_by=made_by)


def showing(*witnesses: Witness) -> Violation:
    return Violation("blackhole", witnesses, after_input=9, since_input=5)


FIRST = lost("no-entry", "switch 2", "h5")
ON_ANOTHER_PATH = lost("no-entry", "switch 3", "h5")
DEAD_LINK = lost("dead-link", "link 4-7", "h8", made_by=6)
OTHER_HOST = lost("no-entry", "switch 6", "h8")


def test_a_second_cause_alone_is_a_miss() -> None:
    for second in (DEAD_LINK, OTHER_HOST):
        assert not same_violation(showing(FIRST, second), showing(second))
        assert same_violation(showing(FIRST, second), showing(second, FIRST))


def test_a_second_cause_on_another_path_is_still_a_miss() -> None:
    for hurt in ("h8", "h9"):
        elsewhere = lost("no-entry", "switch 7", hurt)
        assert not same_violation(showing(FIRST, OTHER_HOST), showing(elsewhere))


def test_any_witness_of_the_first_cause_is_a_hit() -> None:
    assert same_violation(showing(FIRST, DEAD_LINK, ON_ANOTHER_PATH), showing(ON_ANOTHER_PATH))


def test_each_cause_can_be_followed() -> None:
    first, second = causes_of(showing(FIRST, ON_ANOTHER_PATH, DEAD_LINK))
    assert (first.witnesses[0], second.witnesses[0]) == (FIRST, DEAD_LINK)
    assert same_violation(second, showing(DEAD_LINK))
    assert not same_violation(second, showing(FIRST))


def test_a_replay_of_a_replay_follows_the_same_cause() -> None:
    seen = with_followed_first(showing(FIRST), showing(DEAD_LINK, ON_ANOTHER_PATH))
    assert seen.witnesses == (ON_ANOTHER_PATH, DEAD_LINK)


def test_a_stale_route_to_one_host_may_end_in_another_way_even_at_a_switch_in_the_burst() -> None:
    recorded = replace(showing(lost("ingress-port", "switch 2", "h5")), suspects=("switch 2",))
    assert same_violation(recorded, showing(lost("empty-port", "port 3:4", "h5")))
    assert not same_violation(recorded, showing(lost("empty-port", "port 3:4", "h6")))


def test_the_witness_follows_an_input_that_is_rewritten() -> None:
    recorded = showing(lost("dead-switch", "switch 4", "h8", made_by=6))
    assert same_violation(recorded, showing(DEAD_LINK))
    assert not same_violation(recorded, showing(replace(DEAD_LINK, made_by=7)))


def test_which_switches_lose_their_master_is_chance_unless_an_input_named_one() -> None:
    def masterless(*switches: int, named: tuple[str, ...] = (), since: int = 8) -> Violation:
        witnesses = tuple(Witness("no-master", f"switch {each}", "") for each in switches)
        return Violation("one-master", witnesses, since + 2, since, named)

    assert same_violation(masterless(1, 4), masterless(2, 5))
    assert not same_violation(masterless(1, 4), masterless(2, 5, since=2))
    assert not same_violation(masterless(1, named=("switch 1",)), masterless(2))
