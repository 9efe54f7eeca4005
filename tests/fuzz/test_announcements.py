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
