"""A move that Winnow's own faults have lost is told from one that the controller's tables have."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.toy import make_target
from winnow import api
from winnow.trace.sameness import same_violation
from winnow.trace.violation import Violation
from winnow.trace.words import describe_evidence

# For mesh:2. It has fixed routes between the hosts' first ports, and no entry for any other frame.
FIXED_ROUTES = """
    def route(connection, in_port, host, out_port):
        match = struct.pack("!HHIIIB4xB2x", 1, 22, 0x80000004, in_port, 0x80000606, 2, host)
        output = struct.pack("!HH4xHHIH6x", 4, 24, 0, 16, out_port, 0)
        connection.sendall(message(14, struct.pack("!24xIII4x", *[2**32 - 1] * 3) + match + output))
    def on_connect(connection):
        for host, port in (1, 2), (2, 3), (3, 2), (4, 3):
            route(connection, 1, host, port)
            route(connection, port, host, 1)
    def react(switch):
        pass
"""
REPORTS_ARP = """
    def on_connect(connection, add_routes=on_connect):
        add_routes(connection)
        match = struct.pack("!HHIH6x", 1, 10, 0x80000A02, 0x806)
        output = struct.pack("!HH4xHHIH6x", 4, 24, 0, 16, 2**32 - 3, 2**16 - 1)
        connection.sendall(message(14, struct.pack("!24xIII4x", *[2**32 - 1] * 3) + match + output))
"""
DOWN: dict[str, object] = {"do": "switch-down", "switch": 1}
UP = DOWN | {"do": "switch-up"}
SETTLE: dict[str, object] = {"do": "settle"}
MOVE: dict[str, object] = {"do": "host-move", "host": "h1", "switch": 1, "port": 4}


def harm(folder: Path, kind: str, *lines: dict[str, object], code: str = FIXED_ROUTES) -> Violation:
    target = make_target(folder, code, '"blackhole"')
    violation = api.record(target, "mesh:2", lines).summary.violation
    assert violation
    (witness,) = (each for each in violation.witnesses if each.kind == kind)
    return replace(violation, witnesses=(witness,))


@pytest.mark.parametrize("kind", ["empty-port", "no-entry"], ids=["to the host", "from it"])
def test_a_move_to_a_switch_that_is_not_connected_does_not_show_a_bug_of_its_tables(
    kind: str, tmp_path: Path
) -> None:
    recorded = harm(tmp_path, kind, MOVE)
    assert same_violation(recorded, harm(tmp_path, kind, DOWN, SETTLE, UP, SETTLE, MOVE))
    assert same_violation(recorded, harm(tmp_path, kind, DOWN, SETTLE, UP, MOVE | {"wait": 5}))
    assert not same_violation(recorded, harm(tmp_path, kind, DOWN, SETTLE, UP, MOVE))
    assert not same_violation(recorded, harm(tmp_path, kind, DOWN, MOVE, UP))


def test_a_move_that_the_tables_did_not_report_is_neither_a_heard_one_nor_a_replicas_fault(
    tmp_path: Path,
) -> None:
    unreported = harm(tmp_path, "empty-port", MOVE)
    (witness,) = unreported.witnesses
    heard = replace(witness, is_unheard=False, is_unreported=False)
    assert not same_violation(replace(unreported, witnesses=(heard,)), unreported)
    assert "sent the controller no word" in "\n".join(describe_evidence(witness))


@pytest.mark.parametrize("kind", ["no-entry", "empty-port"])
def test_two_moves_that_a_controller_reads_and_ignores_show_the_bug_that_8c64a323_recorded(
    kind: str, tmp_path: Path
) -> None:
    onward = MOVE | {"switch": 2, "port": 5, "wait": 0.3}
    seen = harm(tmp_path, kind, MOVE, onward, code=FIXED_ROUTES + REPORTS_ARP)
    stored = replace(seen, witnesses=(replace(seen.witnesses[0], is_unheard=False),))
    assert same_violation(stored, seen)
