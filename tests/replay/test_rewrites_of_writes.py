"""The strong faults for a protocol whose writes are answered."""

from msgspec.structs import replace

from tests.replay.test_rewrites import ALONE, DEAD_LINK, DOWN, MOMENT_S, Story
from winnow.protocols.grpc_calls import CallMessage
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


def test_a_break_in_an_earlier_burst_is_not_taken_for_the_accident() -> None:
    forms = Story(ON_P4RUNTIME).do(SETTLE, RESET, SETTLE, EARLIER, DOWN).ending_in(*DEAD_LINK)
    assert "news-during-a-write" in forms and "unsent-write" not in forms


def test_a_break_is_the_accident_if_the_controller_called_again_only_in_the_last_burst() -> None:
    story = Story(ON_P4RUNTIME).do(SETTLE, EARLIER, RESET, SETTLE, DOWN, Line("link-up", a=1, b=4))
    forms = story.reconnect(3).ending_in(*DEAD_LINK)
    assert "unsent-write" in forms and "news-during-a-write" not in forms


def test_a_reboot_loses_a_write_only_if_the_switch_keeps_the_rest() -> None:
    inputs = SETTLE, DOWN, Line("switch-down", switch=3), Line("switch-up", switch=3)
    for target, is_offered in ((replace(ALONE, gnmi=GnmiSpec()), True), (ON_P4RUNTIME, False)):
        assert ("unsent-write" in Story(target).do(*inputs).ending_in(*DEAD_LINK)) == is_offered


def test_a_break_that_met_no_write_comes_with_the_change_and_lasts() -> None:
    cut, back = (Line(each, switch=3, replica=0) for each in ("channel-down", "channel-up"))
    forms = Story(ON_P4RUNTIME).do(SETTLE, DOWN, cut, back).ending_in(*DEAD_LINK)
    assert [(each.do, each.wait_s) for each in forms["unsent-write"]] == [
        ("link-down", 0),
        ("channel-down", 0),
        ("channel-up", MOMENT_S),
    ]


def test_an_openflow_recording_is_offered_neither() -> None:
    for inputs in ((EARLIER, DOWN), (DOWN, RESET)):
        forms = Story(ALONE).do(SETTLE, *inputs).ending_in(*DEAD_LINK)
        assert not {"news-during-a-write", "unsent-write"} & forms.keys()


def test_a_lost_write_is_also_tried_with_the_outages_that_shaped_its_harm() -> None:
    later = Line("link-down", a=2, b=4)
    story = Story(ON_P4RUNTIME).do(SETTLE, EARLIER, SETTLE, DOWN, RESET, later)
    full = story.ending_in(*DEAD_LINK)["unsent-write-in-full"]
    assert full == [EARLIER, DOWN, RESET, replace(later, wait_s=MOMENT_S)]


def test_only_the_write_to_a_suspect_is_held_while_all_later_changes_come() -> None:
    write = CallMessage("WRITE_REQUEST", 1).encode()
    news, more = Line("link-down", a=2, b=4), Line("link-up", a=1, b=4)
    story = Story(ON_P4RUNTIME).do(SETTLE, EARLIER, SETTLE, DOWN).send(~0, 3, write).do(news, more)
    *inputs, settle = story.ending_in(*DEAD_LINK)["stale-switch"]
    assert inputs == [EARLIER, DOWN, replace(news, wait_s=MOMENT_S), more]
    (held,) = settle.orderings
    assert (held.then, held.since) == (Selector(3, "to-switch", "WRITE_REQUEST"), 3)
