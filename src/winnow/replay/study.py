"""All that replays need to know of a recording as a whole. No I/O.

It takes a pass over every record, and is the same for every replay. With it in hand, a replay reads
only the bursts that it keeps, so on a farm one worker makes it and the others are sent it.
"""

import zstandard
from msgspec import DecodeError, Struct, msgpack

from winnow.replay.derive.late import last_writers, unanswered
from winnow.replay.derive.reading import Mark, find_bursts
from winnow.replay.derive.timers import Onset, find_onset
from winnow.replay.graph import Edge
from winnow.replay.history import Habits
from winnow.replay.learn.fingerprints import ControllerProfile
from winnow.replay.learn.leadership import has_steady_master, is_shared
from winnow.replay.learn.profile import learn_profile
from winnow.trace.events import Trace
from winnow.trace.targets.target import Fingerprints


class Study(Struct, frozen=True):
    profile: ControllerProfile
    habits: Habits
    bursts: list[list[Mark]]  # the first is the start-up
    onset: Onset
    has_steady_master: bool
    late: tuple[Edge, ...] = ()


def study_of(trace: Trace, overrides: Fingerprints) -> Study:
    bursts = find_bursts(trace.records)
    marks = [mark for burst in bursts for mark in burst]
    lines = [mark.record for mark in marks]
    grace_s, has_shares = trace.header.target.check.grace_s, is_shared(trace)
    habits = Habits(
        trace.summary.quiet_s,
        grace_s,
        has_leader=not has_shares and any(each.master is not None for each in lines),
        is_scripted=trace.header.made_by != "fuzz",
    )
    return Study(
        learn_profile(trace, overrides),
        habits,
        bursts,
        find_onset(trace, marks),
        has_steady_master=not has_shares and has_steady_master(lines, grace_s),
        late=unanswered(trace, bursts[-1], habits) + last_writers(trace, bursts, habits),
    )


def pack_study(study: Study) -> bytes:
    return zstandard.compress(msgpack.encode(study))


def unpack_study(packed: bytes) -> Study | None:
    """None if another version of Winnow made it."""
    try:
        return msgpack.decode(zstandard.decompress(packed), type=Study)
    except (DecodeError, zstandard.ZstdError):
        return None
