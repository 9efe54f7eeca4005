"""The gNMI manager on pygnmi. The first run on a machine installs its libraries."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.cli.test_commands import as_json
from tests.testbed.toys import LINK_DOWN, run
from winnow.trace.errors import BadInputError
from winnow.trace.targets.devices import GnmiSpec
from winnow.trace.targets.target import Check
from winnow.trace.targets.target_file import load_target

FULMAR = Path(__file__).parents[2] / "targets" / "gnmi"
BUGS = {"lost-wakeup": "loop", "hopeful-cache": "blackhole"}


def test_the_two_target_files_differ_only_in_their_bugs() -> None:
    clean, buggy = load_target(FULMAR), load_target(FULMAR / "buggy.toml")
    assert replace(buggy, env=clean.env) == clean
    assert clean.check.invariants == ("crash", "exception", "loop", "blackhole", "intent")
    assert clean.fuzz_weights == {"host-move": 0}


@pytest.mark.parametrize("bug", BUGS)
def test_a_trigger_fires_its_bug(bug: str) -> None:
    scenario = ("-t", "leaf-spine:8", "-s", FULMAR / "triggers" / f"{bug}.jsonl")
    result = as_json("record", FULMAR, *scenario, "--env", f"FULMAR_BUGS={bug}", status=1)
    assert result["violation"]["invariant"] == BUGS[bug]


def test_with_no_bug_on_it_survives_every_trigger(tmp_path: Path) -> None:
    scenario = tmp_path / "all.jsonl"
    scenario.write_text("".join((FULMAR / "triggers" / f"{it}.jsonl").read_text() for it in BUGS))
    assert as_json("record", FULMAR, "-t", "leaf-spine:8", "-s", scenario)["violation"] is None


def test_a_lost_set_breaks_the_intent(tmp_path: Path) -> None:
    target = replace(load_target(FULMAR / "buggy.toml"), check=Check(("crash", "intent"), 4.0))
    drop = {"do": "drop", "switch": 1, "type": "GNMI_SET_REQUEST"}
    violation = run(tmp_path, target, drop, LINK_DOWN).summary.violation
    assert violation and violation.invariant == "intent"
    assert violation.witnesses[0].text.startswith("Switch 1 has ")
    assert violation.witnesses[0].place.endswith("/next-hop/interface-ref/config/interface")


def test_an_intent_that_is_never_written_gives_no_verdict(tmp_path: Path) -> None:
    target = replace(load_target(FULMAR), gnmi=GnmiSpec(tls=True, intent="{state_dir}/none.json"))
    summary = run(tmp_path, target, LINK_DOWN).summary
    assert summary.violation is None and "none.json" in summary.unjudged


def test_several_replicas_cannot_keep_the_intent_in_folders_of_their_own(tmp_path: Path) -> None:
    text = 'replicas = 2\ncommand = ["true"]\n[gnmi]\nintent = "{state_dir}/intent.json"'
    (tmp_path / "target.toml").write_text(text)
    with pytest.raises(BadInputError, match="one replica"):
        load_target(tmp_path)
