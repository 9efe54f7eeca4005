"""The load that a controller makes by itself is not the doing of its machine."""

from pathlib import Path

import pytest

from tests.minimize.toy import make_target
from winnow.farm.jobs import CampaignPlan
from winnow.farm.worker import child, child_requests
from winnow.testbed.settling.strain import Usage
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology


def test_a_controller_that_starves_itself_and_hangs_is_not_excused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    code = """
    def react(switch):
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        os.nice(19)  # to spare other tests
        for _ in range(4):
            os.fork()
        while True:
            pass
    """
    weights = "drop = 0, hold = 0, controller-crash = 0, controller-pause = 0, partition = 0"
    settings = make_target(tmp_path / "toy", code) / "target.toml"
    settings.write_text(f"{settings.read_text()}[fuzz]\nweights = {{ {weights} }}\n")
    monkeypatch.setattr(Usage, "is_crowded", False)  # however busy this machine is
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    plan = CampaignPlan(load_target(settings), load_topology("ring:4"))
    answer = child.Child(tmp_path)._answer(child_requests.RunFuzzer(plan, 1, 100))
    assert answer.unjudged and not answer.is_machines_doing, answer.unjudged
