"""A run has no verdict once the switch has refused what a real one would forward by."""

from pathlib import Path
from struct import pack

import pytest

from tests.fabric import messages as of
from tests.fabric.rig import Rig
from tests.testbed.faults.routers import patched, router, run, verdict_of
from tests.testbed.test_fair_verdicts import LINK_DOWN
from winnow.testbed.errors import ControllerError

PUSH_MPLS = pack("!HHH2x", 19, 8, 0x8847)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("+ output(port) if", "+ output(0xFFFFFFFA) if"),
        (
            "wipe += flow_mod(ADD, PROBE",
            "wipe += flow_mod(ADD, '', 0xFFFFFFFA) + flow_mod(ADD, PROBE",
        ),
    ],
    ids=["it would be blamed", "it would pass"],
)
def test_a_controller_that_outputs_to_normal_has_no_verdict(
    tmp_path: Path, old: str, new: str
) -> None:
    trace = run(tmp_path, patched(router(), old, new), LINK_DOWN)
    assert "output to port normal is not supported" in verdict_of(trace)


@pytest.mark.parametrize(
    ("message", "name"),
    [
        (of.flow_mod(instructions=of.apply(PUSH_MPLS)), "push-mpls"),
        (of.flow_mod(of.match(pbb_isid=1)), "field 37"),
        (of.message(4, pack("!4sI8x", b"ONF", 2301) + of.flow_mod()), "bundles"),
    ],
    ids=["action", "match", "bundle"],
)
def test_the_network_names_what_it_could_not_carry_out(message: bytes, name: str) -> None:
    rig = Rig()
    rig.send(message)
    assert name in rig.network.why_unfaithful


def test_a_mistake_or_a_question_about_an_extension_takes_no_verdict_away() -> None:
    rig = Rig()
    rig.send(of.flow_mod(of.match(ipv4_dst=1)), of.message(4, pack("!III", 0x2320, 16, 2)))
    assert len(rig.network.warnings) == 2
    assert not rig.network.why_unfaithful


def test_to_ask_for_entries_that_cannot_be_there_takes_no_verdict_away() -> None:
    rig, unknown = Rig(), of.match(pbb_isid=1)
    rig.send(of.flow_statistics(unknown), of.flow_mod(unknown, command=of.DELETE))
    assert len(rig.network.warnings) == 2
    assert not rig.network.why_unfaithful


def test_a_controller_is_not_blamed_for_giving_up_after_an_unsupported_entry(
    tmp_path: Path,
) -> None:
    target = patched(router(), "+ output(port) if", "+ output(0xFFFFFFFA) if")
    with pytest.raises(ControllerError, match="only because switch"):
        run(tmp_path, patched(target, "note_port(switch, body[8:])", "os._exit(1)"), LINK_DOWN)
