"""When a search on a busy coordinator chooses its next replays."""

import random
from unittest.mock import Mock

import pytest

from tests.minimize.planted import Bug
from winnow.farm.job_runs.minimize_run import MinimizeRun
from winnow.farm.messages import Place, Replay, Replayed, pack_outline
from winnow.farm.records.history import Outlined
from winnow.farm.scheduling.census import Census
from winnow.minimize.search import Limits


@pytest.mark.parametrize("rate", [1.0, 0.0], ids=["hit", "miss"])
def test_a_shorter_hit_does_not_wait_for_the_rest_of_its_turn(rate: float) -> None:
    bug, place, census = Bug(200, (frozenset([199]),), rate=rate), Place("a", "a-1"), Census()
    census.note([place], now_s=0)
    census.note_audit(place, has_passed=True)
    run = MinimizeRun(Mock(worker_s=0.0, part_of=None), Limits(topology=False), census)
    run.restore([Outlined(pack_outline(bug.outline()))])
    run.plan(slots=15, now_s=0.0, strain=1.0)
    first, *others = iter(lambda: run.next_task(speculative=False, place=place), None)
    assert isinstance(first.work, Replay) and len(others) > 3
    run.permit(first.work, place.worker, place)
    attempt = bug.attempt(first.work.subsequence, random.Random(1))
    run.finish(first, Replayed(attempt), began_s=0.0, now_s=1.0)
    assert run.should_plan(slots=15, now_s=1.0, strain=1.0) == bool(rate)
