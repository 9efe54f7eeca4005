from msgspec.structs import replace

from tests.report.examples import trace_of
from winnow.diagnosis.road import road_of
from winnow.trace.events import Caught, Input
from winnow.trace.scenarios.lines import Line, Selector


def flap(one: int, other: int, times: int = 1) -> list[Line]:
    down, up = Line("link-down", a=one, b=other), Line("link-up", a=other, b=one)
    return [*[down, up] * times, down]


def test_the_switches_that_it_happened_on_make_no_difference() -> None:
    assert road_of(trace_of(*flap(1, 3))) == road_of(trace_of(*flap(5, 2)))
    assert road_of(trace_of(*flap(1, 3))) == "link A down, link A up, link A down"


def test_one_link_is_told_from_two_and_one_flap_from_two() -> None:
    two_links = [*flap(1, 3)[:2], Line("link-down", a=2, b=4)]
    shapes = {road_of(trace_of(*lines)) for lines in (flap(1, 3), flap(1, 3, 2), two_links)}
    assert len(shapes) == 3


def test_replicas_go_by_their_parts() -> None:
    def crashing(replica: int) -> str:
        return road_of(trace_of(Line("controller-crash", replica=replica)))

    assert [crashing(0), crashing(1), crashing(2)] == ["master killed", *["backup killed"] * 2]


def test_a_drop_counts_where_it_catches_its_message() -> None:
    drop = Line("drop", selector=Selector(switch=3, type="BARRIER_REQUEST"))
    down, up = Line("switch-down", switch=3), Line("switch-up", switch=3)
    for lines in ([drop, down, up], [down, drop, up]):
        trace = trace_of(*lines)
        caught = Caught(10**6, lines.index(drop), len(trace.records) - 2)
        trace = replace(trace, records=[*trace.records, caught])
        assert road_of(trace) == "switch A down, switch A up, BARRIER_REQUEST dropped"


def test_an_input_that_changed_nothing_is_left_out() -> None:
    trace = trace_of(*flap(1, 3))
    idle = Input(10**6, 3, Line("switch-up", switch=4), 0, changed=False)
    trace = replace(trace, records=[*trace.records, idle])
    assert road_of(trace) == road_of(trace_of(*flap(1, 3)))
    assert road_of(replace(trace, records=[])) == "start-up alone"


def test_repetition_is_folded() -> None:
    assert road_of(trace_of(*flap(1, 3, 5))) == "(link A down, link A up) x5, link A down"
    moves = (Line("host-move", host="h1", switch=3, port=port) for port in range(90, 100))
    assert road_of(trace_of(*moves)) == "host A moves x10"


def test_a_fault_of_one_process_is_told_from_the_same_fault_of_another() -> None:
    def killing(process: str | None) -> str:
        return road_of(trace_of(Line("controller-crash", replica=0, process=process)))

    assert [*map(killing, (None, "agent"))] == ["master killed", "master killed [agent]"]
