"""An open bug of the GitHub Action. Its test is expected to fail."""

import os
import re
import subprocess

from tests.deploy.test_action import ACTION, ROOT
from tests.open_bugs import open_bug


@open_bug("`make install` lacks the extra `grpc`, and no input adds it")
def test_the_action_installs_what_p4runtime_and_gnmi_switches_need() -> None:
    """Make only prints its commands here, since to install would need the network."""
    env = os.environ | {"GITHUB_ACTION_PATH": str(ROOT), "MAKEFLAGS": "--dry-run --always-make"}
    step = ["bash", "-ec", ACTION["runs"]["steps"][0]["run"]]
    commands = subprocess.run(step, env=env, capture_output=True, text=True, check=True).stdout
    packages = "".join((ROOT / it).read_text() for it in re.findall(r" -r (\S+\.txt)", commands))
    has_them = "[grpc]" in commands or "p4runtime" in packages
    assert has_them
