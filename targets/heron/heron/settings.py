"""The command line."""

import argparse
from pathlib import Path

BUGS = (
    "cached-trees",
    "retired-group",
    "late-sweep",
    "single-claim",
    "torn-write",
    "thin-digest",
    "spent-guards",
    "early-move",
    "stale-barrier",
)


class Settings(argparse.Namespace):
    replica: int
    openflow_port: int
    peer_port: int
    peers: str
    topology: Path
    state_dir: Path
    wire: str
    mastership: str
    paths: str
    heartbeat_s: float
    debounce_s: float
    bug: list[str]


def parse() -> Settings:
    parser = argparse.ArgumentParser(prog="heron")
    for name in ("--replica", "--openflow-port", "--peer-port"):
        parser.add_argument(name, type=int, required=True)
    parser.add_argument("--peers", required=True)
    parser.add_argument("--topology", type=Path, required=True)
    parser.add_argument("--state-dir", type=Path, required=True)
    parser.add_argument("--wire", choices=("u32", "lines", "opaque"), default="u32")
    parser.add_argument("--mastership", choices=("shared", "priority"), default="shared")
    parser.add_argument("--paths", choices=("lowest", "random"), default="lowest")
    parser.add_argument("--heartbeat-s", type=float, default=0.15)
    parser.add_argument("--debounce-s", type=float, default=0.04)
    parser.add_argument("--bug", choices=BUGS, action="append", default=[])
    return parser.parse_args(namespace=Settings())
