"""All that replays need to know of a recording as a whole. No I/O.

It takes a pass over every record, and is the same for every replay. With it in hand, a replay reads
only the bursts that it keeps, so on a farm one worker makes it and the others are sent it.
"""

from itertools import pairwise

import zstandard
from msgspec import DecodeError, Struct, msgpack

from winnow.replay.bursts import Script, Step, read_script
from winnow.replay.endings import Endings, read_endings
from winnow.replay.fingerprints import Lore
from winnow.replay.learning import learn
from winnow.replay.shares import home_master, is_shared
from winnow.trace.events import Trace
from winnow.trace.lines import Action
from winnow.trace.target import Fingerprints

TRAPS: frozenset[Action] = frozenset(("drop", "hold"))
DELAYING: frozenset[Action] = TRAPS | {"controller-pause", "partition", "channel-down"}
# After one of these, a new master is no surprise.
UNSETTLING: frozenset[Action] = DELAYING | {
    "controller-crash",
    "controller-start",
    "controller-resume",
    "heal",
    "release",
    "channel-up",
    "run",
}


class Study(Struct, frozen=True):
    lore: Lore
    script: Script
    endings: Endings
    has_steady_master: bool
    home_master: int | None


def study_of(trace: Trace, overrides: Fingerprints) -> Study:
    script = read_script(trace.records)
    steps = [step for burst in script.bursts for step in burst]
    grace_s = trace.header.target.check.grace_s
    return Study(
        learn(trace, overrides),
        script,
        read_endings(trace, steps),
        has_steady_master=not is_shared(trace) and _has_steady_master(steps, grace_s),
        home_master=home_master(trace),
    )


def pack_study(study: Study) -> bytes:
    return zstandard.compress(msgpack.encode(study))


def unpack_study(packed: bytes) -> Study | None:
    """None if another version of Winnow made it."""
    try:
        return msgpack.decode(zstandard.decompress(packed), type=Study)
    except (DecodeError, zstandard.ZstdError):
        return None


def _has_steady_master(steps: list[Step], grace_s: float) -> bool:
    disturbed_us = 0
    for before, step in pairwise(steps):
        if before.line.do in UNSETTLING:
            disturbed_us = before.due_us
        is_calm = before.record.time_us - disturbed_us > 1e6 * grace_s or not disturbed_us
        if is_calm and before.record.master != step.record.master:
            return False
    return True
