"""Hosts on a target's own data plane: a program that forwards their packets."""

import shutil
import sys
from pathlib import Path

import pytest

from tests.testbed.routers.test_kernels import REACH, TARGET, run
from winnow.trace.errors import BadInputError

# It joins the host's port to the link, slowly, and drops what goes to TCP's port 23.
BRIDGE = """
import select, socket, time
ends = [socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in range(2)]
for end, name in zip(ends, ("eth1", "eth2")):
    end.bind((name, 3))
delays_s = DELAYS
print("bridging", flush=True)
while True:
    for end in select.select(ends, [], [])[0]:
        frame, (_, _, whose, *_) = end.recvfrom(2000)
        until_s = time.monotonic() + (delays_s.pop() if b"Wnnw" in frame and delays_s else 0.005)
        while time.monotonic() < until_s:
            pass
        if whose != socket.PACKET_OUTGOING and frame[12:14] + frame[36:38] != b"\\x08\\0\\0\\x17":
            ends[end is ends[0]].send(frame)
"""
BLOCKED = """invariants = ["blackhole", "isolation"]
reach = [{ traffic = "tcp:%d", expect = "block" }, { expect = "reach" }]"""
OVN = Path(__file__).parents[3] / "targets/ovn/packets.toml"
SETTLE = {"do": "settle"}


def bridged(check: str, delays_s: str = "[]", forwarder: str = "shell") -> str:
    script = f"exec {sys.executable} - <<'END'{BRIDGE.replace('DELAYS', delays_s)}END"
    text = (TARGET % (script, check)).replace("[check]", 'ready.log = "^bridging"\n[check]')
    return f'[routers]\nforwarder = "{forwarder}"\n{text}'


@pytest.mark.parametrize(
    ("check", "kind"),
    [
        (BLOCKED % 23, None),
        (BLOCKED % 22, "forbidden"),
        (f'{REACH}\ntraffic = ["tcp:23"]', "kept-by-forwarder"),
    ],
    ids=["it blocks what it must", "it leaks", "it drops too much"],
)
def test_a_program_that_forwards_is_judged_by_what_it_sends_on(
    tmp_path: Path, check: str, kind: str | None
) -> None:
    summary = run(tmp_path, bridged(check), SETTLE)
    found = summary.violation and summary.violation.witnesses[0].kind
    assert (found, summary.unjudged) == (kind, "")


def test_a_forwarder_that_stays_busy_is_neither_passed_nor_blamed(tmp_path: Path) -> None:
    assert "did not go to sleep" in run(tmp_path, bridged(BLOCKED % 23, "[6]"), SETTLE).unjudged


def test_a_forwarder_must_be_one_of_the_routers_processes(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match=r"the routers have no process .ovs"):
        run(tmp_path, bridged(REACH, forwarder="ovs"), SETTLE)


@pytest.mark.skipif(not shutil.which("ovn-northd"), reason="OVN is not installed")
@pytest.mark.parametrize(
    ("match", "invariant"),
    [("tcp.dst", None), ("tcp.src", "isolation"), ("tcp.dst >", "blackhole")],
)
def test_an_acl_of_ovn_is_judged_by_packets_through_its_tunnels(
    tmp_path: Path, match: str, invariant: str | None
) -> None:
    wrong = f"{match}= $3" if ">" in match else f"{match} == $3"
    text = OVN.read_text().replace("tcp.dst == $3", wrong).replace("grace = 40", "grace = 12")
    deny = {"do": "apply", "name": "deny", "replica": 250, "host": "h3", "with": {"service": 22}}
    summary = run(tmp_path, text, deny, spec="tree:3")
    found = summary.violation and (summary.violation.invariant, summary.violation.after_input)
    assert (found, summary.unjudged) == (invariant and (invariant, 0), "")
