"""A hang counts against a night's build, though the build's own load has starved it."""

from pathlib import Path

import pytest

from tests.minimize.toy import make_target
from winnow.fuzz.campaign import fuzz
from winnow.testbed.options import Options
from winnow.testbed.settling.strain import Usage
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology


@pytest.mark.xfail(reason="a night puts any starved run down to its machine", strict=False)
def test_a_run_whose_controller_starves_itself_and_hangs_counts_as_unfinished(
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
    target, ring = load_target(settings), load_topology("ring:4")
    summary = fuzz(target, ring, 1, 100, tmp_path / "trace", Options(watches_out_grace=True))
    assert summary.unjudged and not summary.violation
    assert summary.is_controllers_doing
