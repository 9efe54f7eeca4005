"""A folder of failures: NAME.trace, its label in NAME.json, and LABEL/NAME.result beside them."""

import argparse
import json
import re
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from winnow.trace.events import StateChange, Trace
from winnow.trace.file import read_trace
from winnow.trace.targets.target import Target

# Three bugs of Kestrel with one witness: frames are sent onto a link that is down.
DEAD_LINKS = ("lost-update", "damping-expiry", "takeover-gap")


class Failure(NamedTuple):
    path: Path
    seed: int
    bug: str

    def file(self, label: str, suffix: str) -> Path:
        return self.path.parent / label / f"{self.path.stem}.{suffix}"


def parser_for(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seeds", type=seeds_in, default=range(10**6), help="FIRST-LAST")
    parser.add_argument("--label", default="new", help="the subfolder for this build's results")
    parser.add_argument("--jobs", type=int, default=4, help="failures at a time")
    parser.add_argument("--mute", action="store_true", help="as if no state named a link or host")
    return parser


def failures_in(folder: Path, seeds: range) -> list[Failure]:
    labels = {path: json.loads(path.read_text()) for path in folder.glob("*.json")}
    failures = (
        Failure(path.with_suffix(".trace"), label["seed"], label["bug"])
        for path, label in labels.items()
        if label["invariant"] and label["seed"] in seeds
    )
    return sorted(failures, key=lambda failure: failure.seed)


def trace_of(failure: Failure, is_mute: bool) -> Trace:
    """A failure of one of DEAD_LINKS gets a build with all three, so that its replays can slip."""
    trace = read_trace(failure.path)
    target = trace.header.target
    if failure.bug in DEAD_LINKS:
        target = with_bugs(target, *DEAD_LINKS)
    if is_mute:
        trace, target = _muted(trace, target)
    return replace(trace, header=replace(trace.header, target=target))


def with_bugs(kestrel: Target, *bugs: str) -> Target:
    return replace(kestrel, env={**kestrel.env, "KESTREL_BUGS": ",".join(bugs)})


def _muted(trace: Trace, target: Target) -> tuple[Trace, Target]:
    """The same lines are still state changes, but they no longer say what they are about."""
    muted = ("link", "host")
    states = tuple(
        replace(each, pattern=re.sub(r"\?P<\w+>", "?:", each.pattern))
        if each.name in muted
        else each
        for each in target.states
    )
    records = [
        replace(each, groups=()) if isinstance(each, StateChange) and each.name in muted else each
        for each in trace.records
    ]
    return replace(trace, records=records), replace(target, states=states)


def seeds_in(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)
