import json
from pathlib import Path

from msgspec.structs import replace

from tests.testbed.toys import toy
from winnow.onboarding.checkup import check_up
from winnow.trace.targets.target import Check
from winnow.trace.topologies.topology_file import load_topology


def test_a_target_is_not_ready_on_a_network_that_gives_its_invariant_no_work(
    tmp_path: Path,
) -> None:
    (file := tmp_path / "net.json").write_text(
        json.dumps({"switches": [1], "links": [], "hosts": []})
    )
    checkup = check_up(
        replace(toy(), check=Check(("crash", "blackhole"))), load_topology(str(file))
    )
    assert not checkup.is_ok and "blackhole" in checkup.unjudged
