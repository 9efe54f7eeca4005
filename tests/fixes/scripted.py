"""Builds of a small controller whose behaviour each test writes out in a few lines of Python."""

import json
import subprocess
import textwrap
from collections.abc import Mapping
from pathlib import Path

from tests.cli.test_commands import winnow
from winnow.fixes.checking import Assurance
from winnow.fixes.clearing import check_build
from winnow.fixes.judging import judged_by
from winnow.fixes.replaying import FailingTrace, LocalReplays
from winnow.fixes.reports import FixReport
from winnow.trace.targets.target_file import load_target

# It claims every switch, and calls `react` for each port status that switch 1 sends.
_CONTROLLER = '''
import asyncio, os, struct, sys, time

HELLO, FEATURES_REQUEST, FEATURES_REPLY, PORT_STATUS, ROLE_REQUEST = 0, 5, 6, 12, 24
MASTER, SLAVE = 2, 3
replica, port = int(sys.argv[1]), int(sys.argv[2])
changed_at, switches, heard = [], {}, set()

def send(switch, kind, body=b""):
    switch.write(struct.pack("!BBHI", 4, kind, 8 + len(body), 1) + body)

def ask_for_role(switch, role):
    send(switch, ROLE_REQUEST, struct.pack("!I4xQ", role, 1))

def crash(error="ValueError: no such port"):
    print(error, file=sys.stderr, flush=True)
    os._exit(3)

def every_other_time():
    """A coin that falls the same way in every test: true in a build's runs 0, 2, 4 and so on."""
    with open(os.environ["COIN"], "ab") as throws:
        throws.write(b".")
        return throws.tell() % 2 == 1

async def start():
START

async def react(switch):
REACT

async def serve(reader, switch):
    send(switch, HELLO)
    send(switch, FEATURES_REQUEST)
    if replica == 0:
        ask_for_role(switch, MASTER)
    while True:
        try:
            _, kind, length, _ = struct.unpack("!BBHI", await reader.readexactly(8))
            body = await reader.readexactly(length - 8)
        except (asyncio.IncompleteReadError, ConnectionError):
            return
        heard.add(kind)
        if kind == FEATURES_REPLY:
            switches[int.from_bytes(body[:8], "big")] = switch
        if kind == PORT_STATUS and switches.get(1) is switch:
            changed_at.append(time.monotonic())
            await react(switch)

async def main():
LOAD
    await asyncio.start_server(serve, "127.0.0.1", port)
    await start()
    await asyncio.Event().wait()

asyncio.run(main())
'''
_TARGET = """
name = "toy"
replicas = {replicas}
command = ["{{python}}", "-u", "{{here}}/toy.py", "{{replica}}", "{{openflow_port}}"]
{top}
[env]
COIN = "{coin}"
{env}
[check]
invariants = ["crash", "{invariant}"]
grace = {grace}
{tables}
"""
_USUAL = {
    "replicas": 1,
    "grace": 0.3,
    "invariant": "one-master",
    "top": "",
    "env": "",
    "tables": "",
}

DOWN: dict[str, object] = {"do": "link-down", "a": 1, "b": 2}
UP = DOWN | {"do": "link-up"}


def build(
    folder: Path, react: str, start: str = "pass", load: str = "pass", **settings: object
) -> Path:
    """`load` runs before the controller listens, and `start` after."""
    folder.mkdir(exist_ok=True)
    program = _CONTROLLER
    for slot, code in (("LOAD", load), ("START", start), ("REACT", react)):
        program = program.replace(slot, textwrap.indent(textwrap.dedent(code), "    "))
    (folder / "toy.py").write_text(program)
    (folder / "target.toml").write_text(_TARGET.format(coin=folder / "coin", **_USUAL | settings))
    return folder


def record(
    target: Path,
    *lines: Mapping[str, object],
    out: Path | None = None,
    topology: str | Path = "ring:4",
) -> Path:
    scenario, out = target / "scenario.jsonl", out or target / "failure.trace"
    scenario.write_text("".join(f"{json.dumps(line)}\n" for line in lines))
    done = winnow("record", target, "-t", topology, "--scenario", scenario, "-o", out)
    assert done.returncode == 1, f"it did not fail:\n{done.stdout}{done.stderr}"
    return out


def minimized(trace: Path) -> Path:
    result = trace.with_name("minimal.trace")
    done = winnow("minimize", trace, "-o", result)
    assert done.returncode == 0, done.stderr
    return result


def check(trace: Path, new: Path) -> subprocess.CompletedProcess[str]:
    return winnow("fixed", trace, "--target", new, "--confidence", "0.9", "--jobs", "1")


def quickly_checked(trace: Path, new: Path, judge: Path | None = None) -> FixReport:
    """Checks for a bug that comes every time, so that one pair of replays will do."""
    judged = judged_by(load_target(judge) if judge else None, load_target(new))
    failure = FailingTrace("trace", trace.read_bytes())
    report = check_build([failure], judged, LocalReplays(None), Assurance(0.5))
    print(report.reason)  # pytest shows it if the test fails
    return report


def assert_not_fixed(trace: Path, new: Path, why: str) -> None:
    done = check(trace, new)
    assert done.returncode in (1, 4), f"{why}, but:\n{done.stdout[-1500:]}{done.stderr[-1500:]}"
