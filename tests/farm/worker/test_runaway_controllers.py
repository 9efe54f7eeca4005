"""The load that a controller makes by itself is not the doing of its machine."""

from pathlib import Path

import pytest

from tests.night.hanging import STARVES_ITSELF, never_restarted
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.worker import child, child_requests
from winnow.testbed.settling.strain import Usage
from winnow.trace.topologies.topology_file import load_topology


def test_a_controller_that_starves_itself_and_hangs_is_not_excused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Usage, "is_crowded", False)  # however busy this machine is
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    plan = CampaignPlan(never_restarted(tmp_path, STARVES_ITSELF), load_topology("ring:4"))
    answer = child.Child(tmp_path)._answer(child_requests.RunFuzzer(plan, 1, 100))
    assert answer.outcome.ending == "unknown", answer.outcome
