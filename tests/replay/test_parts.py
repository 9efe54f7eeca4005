"""A fault follows the master of one switch, on a toy whose replicas share the switches out."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.replay.test_rounds import judged
from tests.testbed.toys import LINK_DOWN, RING, SETTLE, all_of, run, toy
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.report.scenario import scenario_of
from winnow.testbed.recorder import record
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import Part
from winnow.trace.targets.target import Target


def sharing(offset: int) -> Target:
    """Replica (N + offset) % 3 is master of switch N, and no other ever takes over."""
    (file,) = (target := toy(replicas=3, grace_s=1.0)).files
    claim = b'    if replica == 0 and mode != "masterless":\n'
    asking = (
        b"    writer.write(message(5))\n"
        b"    kind = 0\n"
        b"    while kind != 6:\n"
        b'        _, kind, length, _ = struct.unpack("!BBHI", await reader.readexactly(8))\n'
        b"        body = await reader.readexactly(length - 8)\n"
        b"    if (body[7] + %d) %% 3 == replica:\n" % offset
    )
    return replace(target, files=(replace(file, content=file.content.replace(claim, asking)),))


def test_a_replay_and_its_export_hit_whichever_replica_has_the_hurt_switch(tmp_path: Path) -> None:
    failure = run(tmp_path, sharing(0), {"do": "controller-crash", "replica": 2})
    assert failure.summary.violation and failure.summary.violation.witnesses[0].place == "switch 2"
    log = tmp_path / "log.trace"
    assert judged(Replayer(failure, sharing(1)), Subsequence((0,)), log).outcome == "reproduced"
    opening, *lines = scenario_of(read_trace(log))
    assert (opening.part, lines[0].replica) == (Part(0, master_of=2), 0)
    violation = record(sharing(2), RING, [opening, *lines], None).violation
    assert violation and [each.place for each in violation.witnesses] == ["switch 2"]


def test_each_round_of_a_scenario_looks_up_who_last_logged_a_state(tmp_path: Path) -> None:
    opening = {**SETTLE, "repeat": 2, "part": {"replica": 2, "logged": "rerouted"}}
    trace = run(
        tmp_path, toy(3), opening, LINK_DOWN, {"do": "channel-reset", "replica": 2, "switch": 3}
    )
    resets = (each.line for each in all_of(trace, Input) if each.line.do == "channel-reset")
    assert [line.replica for line in resets] == [2, 0]  # at first, nobody has logged it


@pytest.mark.parametrize(
    ("part", "complaint"),
    [
        ({"replica": 0}, "which part"),
        ({"replica": 0, "master_of": 1, "logged": "heard"}, "which part"),
        ({"replica": 3, "master_of": 1}, "no replica 3"),
        ({"replica": 0, "master_of": 9}, "no switch 9"),
        ({"replica": 0, "logged": "king"}, "king"),
        ({"replica": 0, "master": 1}, "master"),
    ],
)
def test_a_part_that_names_nothing_is_refused(tmp_path: Path, part: object, complaint: str) -> None:
    with pytest.raises(BadInputError, match=complaint):
        run(tmp_path, toy(3), {**SETTLE, "part": part}, LINK_DOWN)
