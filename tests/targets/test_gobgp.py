"""GoBGP, which knows its peers by their addresses, runs unchanged."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from bench.farm.rig import local_farm, wait_until
from winnow.farm.intake.shapes import CampaignRequest
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

SPEAKERS = Path(__file__).with_name("gobgp")

pytestmark = pytest.mark.skipif(not shutil.which("gobgpd"), reason="gobgpd is not installed")


@pytest.mark.parametrize("file", ["fixed.toml", "loopback.toml"])
def test_three_bgp_speakers_peer_and_pass_the_check(file: str) -> None:
    command = [sys.executable, "-m", "winnow", "check", str(SPEAKERS / file), "-t", "none"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "all-prefixes: all hold" in done.stdout and "Ready." in done.stdout


def test_three_bgp_speakers_are_fuzzed_on_a_farm() -> None:
    request = CampaignRequest(load_target(SPEAKERS / "fixed.toml"), load_topology("none"), 1, 150)
    with local_farm(workers=1) as rig:
        (job,) = rig.client.start_campaign(request)
        wait_until(lambda: not rig.client.status(job).is_open, 400)
        campaign = rig.client.status(job)
    assert campaign.state == "done" and not campaign.trace, campaign
