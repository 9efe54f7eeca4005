"""The controller in Go. Nothing is tuned on it, so no test here searches its failures."""

import shutil
from pathlib import Path

import pytest

from tests.cli.test_commands import as_json

TERN = Path(__file__).parents[2] / "targets" / "tern"
_LIBRARIES = Path("/usr/share/gocode/src/go.etcd.io/etcd/clientv3")

pytestmark = pytest.mark.skipif(
    not (shutil.which("etcd") and shutil.which("go") and _LIBRARIES.exists()),
    reason="etcd-server, golang-go or golang-etcd-server-dev is not installed",
)


def test_a_switch_that_goes_during_a_barrier_crashes_tern_only_with_that_bug_on() -> None:
    scenario = ("-t", "leaf-spine:8", "-s", TERN / "triggers" / "closed-channel.jsonl")
    buggy = as_json("record", TERN, *scenario, "--env", "TERN_BUGS=closed-channel", status=1)
    assert buggy["violation"]["invariant"] == "crash"
    assert as_json("record", TERN, *scenario)["violation"] is None
