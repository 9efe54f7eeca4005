import random

import pytest

from winnow.fuzz.announcements import Announcements
from winnow.fuzz.terrain import Terrain
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.topologies.topology_file import load_topology

CUT_OFF, HEAL = Line("partition", replica=1), Line("heal", replica=1, wait_s=0.1)


@pytest.mark.parametrize(
    ("bursts", "wait_s"),
    [
        ([[Line("controller-crash", replica=1)]], 1.0),
        ([[CUT_OFF, HEAL]], 1.0),
        ([[CUT_OFF]], 3.0),
        ([[Line("controller-pause", replica=1)]], 3.0),
        ([[CUT_OFF], [Line("channel-reset", replica=0)]], 3.0),
    ],
)
def test_a_move_waits_out_the_grace_if_a_lost_replica_still_has_its_switches(
    bursts: list[list[Line]], wait_s: float
) -> None:
    terrain = Terrain(random.Random(0), load_topology("ring:4"), lambda *_: ())
    announcements = Announcements(terrain, grace_s=3.0)
    for burst in bursts:
        for line in burst:
            announcements.take(line)
        announcements.begin_burst(10.0)
    timing = announcements.timing_for(Line("host-move", host="h1", switch=2, port=4), SETTLE)
    assert timing is not None and timing.wait_s == wait_s


def test_a_move_does_not_come_at_the_end_of_a_long_hold() -> None:
    """Held heartbeats may have left no replica with a majority, and so none that would act."""
    terrain = Terrain(random.Random(0), load_topology("ring:4"), lambda *_: ())
    announcements = Announcements(terrain, grace_s=2.0)
    move, soon, late = Line("host-move", host="h1", switch=2, port=4), 0.01, 0.6
    assert announcements.timing_for(move, Line("settle", wait_s=late))
    announcements.take(Line("hold", selector=Selector(contains="beat")))
    assert announcements.timing_for(move, Line("settle", wait_s=soon))
    assert announcements.timing_for(move, Line("settle", wait_s=late)) is None


@pytest.mark.parametrize(
    ("held", "answer_s", "within_s"),
    [
        (Selector(contains="update"), 0.02, 0.02),
        (Selector(contains="update"), 0.5, None),  # so long a hold may set off an election
        (Selector(type="PACKET_IN"), 0.02, None),  # the first announcement has not even arrived
    ],
)
def test_a_second_move_may_race_with_the_replication_of_the_first_once_that_has_been_read(
    held: Selector, answer_s: float, within_s: float | None
) -> None:
    terrain = Terrain(random.Random(0), load_topology("ring:4"), lambda *_: ())
    announcements = Announcements(terrain, grace_s=2.0)
    announcements.take(Line("hold", selector=held))
    announcements.take(Line("host-move", host="h1", switch=2, port=4))
    again = Line("host-move", host="h1", switch=3, port=4)
    timing = announcements.timing_for(again, SETTLE, answer_s)
    assert (timing and timing.within_s) == within_s


def test_many_short_waits_during_a_hold_add_up_to_a_long_one() -> None:
    terrain = Terrain(random.Random(0), load_topology("ring:4"), lambda *_: ())
    announcements = Announcements(terrain, grace_s=2.0)
    announcements.take(Line("hold", selector=Selector(contains="beat")))
    for do in 5 * ("link-down", "link-up"):
        announcements.take(Line(do, a=1, b=2, wait_s=0.1))
    announcements.begin_burst(10.0)
    assert announcements.calm_in_s > 0
