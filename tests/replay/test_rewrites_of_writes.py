"""The strong faults for a protocol whose writes are answered."""

from msgspec.structs import replace

from tests.replay.test_rewrites import ALONE, DEAD_LINK, DOWN, MOMENT_S, Story
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.targets.devices import GnmiSpec, P4RuntimeSpec

ON_P4RUNTIME = replace(ALONE, p4runtime=P4RuntimeSpec())
EARLIER = Line("link-down", a=1, b=4)
RESET = Line("channel-reset", switch=3, replica=0)


def test_the_writes_for_one_change_are_held_while_the_next_comes() -> None:
    forms = Story(ON_P4RUNTIME).do(SETTLE, EARLIER, DOWN).ending_in(*DEAD_LINK)
    cause, news, settle = forms["news-during-a-write"]
    assert (cause, news) == (EARLIER, replace(DOWN, wait_s=MOMENT_S))
    (held,) = settle.orderings
    assert (held.then, held.since) == (Selector(direction="to-switch", type="WRITE_REQUEST"), 2)


def test_a_write_is_dropped_if_its_connection_broke_just_after_the_news() -> None:
    forms = Story(ON_P4RUNTIME).do(SETTLE, DOWN, RESET).ending_in(*DEAD_LINK)
    drop, news = forms["lost-write"]
    assert (drop.do, drop.selector, news) == (
        "drop",
        Selector(3, "to-switch", "WRITE_REQUEST"),
        DOWN,
    )


def test_a_break_in_an_earlier_burst_is_not_taken_for_the_accident() -> None:
    forms = Story(ON_P4RUNTIME).do(SETTLE, RESET, SETTLE, EARLIER, DOWN).ending_in(*DEAD_LINK)
    assert "news-during-a-write" in forms and "lost-write" not in forms


def test_a_reboot_loses_a_write_only_if_the_switch_keeps_the_rest() -> None:
    inputs = SETTLE, DOWN, Line("switch-down", switch=3), Line("switch-up", switch=3)
    for target, is_offered in ((replace(ALONE, gnmi=GnmiSpec()), True), (ON_P4RUNTIME, False)):
        assert ("lost-write" in Story(target).do(*inputs).ending_in(*DEAD_LINK)) == is_offered


def test_an_openflow_recording_is_offered_neither() -> None:
    for inputs in ((EARLIER, DOWN), (DOWN, RESET)):
        forms = Story(ALONE).do(SETTLE, *inputs).ending_in(*DEAD_LINK)
        assert not {"news-during-a-write", "lost-write"} & forms.keys()
