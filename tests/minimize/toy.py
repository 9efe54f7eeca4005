"""A tiny real controller whose bug a test writes, and the `winnow` command to run it with."""

import json
import os
import subprocess
import sys
import textwrap
from pathlib import Path
from typing import Any

# A controller of one replica. It runs `start`, and then `react` for each report of a port.
CONTROLLER = """
import os, selectors, socket, struct, sys, time

def message(kind, body=b""):
    return struct.pack("!BBHI", 4, kind, 8 + len(body), 1) + body

def receive(connection, count):
    try:
        return connection.recv(count, socket.MSG_WAITALL)
    except ConnectionResetError:
        return b""

def on_connect(connection):
    pass

down, names = set(), {}
%s

listener = socket.create_server(("127.0.0.1", int(sys.argv[1])), backlog=128)
selector = selectors.DefaultSelector()
selector.register(listener, selectors.EVENT_READ)
while True:
    for key, _ in selector.select():
        if key.fileobj is listener:
            connection, _ = listener.accept()
            connection.sendall(message(0) + message(5))
            on_connect(connection)
            selector.register(connection, selectors.EVENT_READ)
            continue
        head = receive(key.fileobj, 8)
        if len(head) < 8:
            selector.unregister(key.fileobj)
            continue
        _, kind, length, _ = struct.unpack("!BBHI", head)
        body = receive(key.fileobj, length - 8) if length > 8 else b""
        if kind == 6:
            names[key.fileobj] = struct.unpack_from("!Q", body)[0]
        if kind == 12:
            down.add(names[key.fileobj])
            react(names[key.fileobj])
"""


def make_target(folder: Path, code: str, invariants: str = '"crash"', top: str = "") -> Path:
    """`code` defines `react(switch)`. `down` holds the switches that have reported a port."""
    folder.mkdir(exist_ok=True)
    (folder / "controller.py").write_text(CONTROLLER % textwrap.dedent(code))
    (folder / "target.toml").write_text(
        f'{top}\ncommand = ["{{python}}", "-S", "{{here}}/controller.py", "{{openflow_port}}"]\n'
        f"[check]\ninvariants = [{invariants}]\ngrace = 0.5\n"
    )
    return folder


def cuts(folder: Path, count: int) -> Path:
    """A scenario in which links 1-2, 3-4, 5-6 and so on fail, each in a burst of its own."""
    lines = [{"do": "link-down", "a": 2 * at + 1, "b": 2 * at + 2} for at in range(count)]
    path = folder / "cuts.jsonl"
    path.write_text('\n{"do": "settle"}\n'.join(map(json.dumps, lines)))
    return path


def winnow(*words: object, **env: str) -> tuple[int, dict[str, Any], str]:
    """The exit status, the JSON answer and standard error."""
    done = subprocess.run(
        [sys.executable, "-m", "winnow", *map(str, words), "--json"],
        capture_output=True,
        text=True,
        timeout=600,
        env=os.environ | env,
        check=False,
    )
    return done.returncode, json.loads(done.stdout or "{}"), done.stderr


def failure(
    folder: Path, target: Path, count: int = 4, topology: str = "ring:8", **env: str
) -> Path:
    trace = folder / "failure.trace"
    scenario = cuts(folder, count)
    options = ["-t", topology, "-s", scenario, "-o", trace]
    # A toy that counts its runs in a file outside them must not be run again to confirm it.
    programs = (target if target.is_dir() else target.parent).glob("controller.py")
    if any(str(folder) in each.read_text() for each in programs):
        options.append("--real-time")
    status, _, errors = winnow("record", target, *options, **env)
    assert status == 1, f"the toy controller should have failed: {errors}"
    return trace
