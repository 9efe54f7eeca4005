"""What a replay needs to know of its recording as a whole, such as which messages are heartbeats.

Finding that out takes a pass over every record, and the result is the same for every replay. So on
a farm one worker makes it and sends it to the others, and each replay then reads only the records
around the inputs that it keeps.
"""

import zstandard
from msgspec import DecodeError, Struct, msgpack, to_builtins
from msgspec.structs import asdict

from winnow.replay.derive.elections import elections
from winnow.replay.derive.late import last_writers, unanswered
from winnow.replay.derive.reading import Mark, find_bursts
from winnow.replay.derive.timers import Onset, find_onset
from winnow.replay.graph import Edge
from winnow.replay.history import Habits
from winnow.replay.learn.fingerprints import ControllerProfile
from winnow.replay.learn.leadership import (
    Reign,
    has_steady_master,
    hurt_switch,
    is_shared,
    reigns_over,
)
from winnow.replay.learn.profile import learn_profile
from winnow.trace.events import Message, Trace
from winnow.trace.scenarios.rounds import as_one_round
from winnow.trace.targets.target import Fingerprints


class Study(Struct, frozen=True):
    profile: ControllerProfile
    habits: Habits
    bursts: list[list[Mark]]  # the first is the start-up
    onset: Onset
    has_steady_master: bool
    late: tuple[Edge, ...] = ()
    elections: tuple[Edge, ...] = ()
    # Each controller calls only the store on its own machine. A fault of that store then matters
    # because of its controller, so it stays with that controller and does not follow the leader.
    has_local_stores: bool = False
    reigns: tuple[Reign, ...] = ()  # over the switch that is hurt, if replicas share the switches


def study_of(trace: Trace, overrides: Fingerprints) -> Study:
    trace = as_one_round(trace)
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
    routed = (each for each in trace.records if type(each) is Message and each.route)
    calls = [each for each in routed if each.route and each.route.sender != each.route.receiver]
    return Study(
        learn_profile(trace, overrides),
        habits,
        bursts,
        find_onset(trace, marks),
        has_steady_master=not has_shares and has_steady_master(lines, grace_s),
        late=unanswered(trace, bursts[-1], habits) + last_writers(trace, bursts, habits),
        elections=tuple(elections(trace, habits)),
        has_local_stores=bool(calls) and all(each.source == each.dest for each in calls),
        reigns=tuple(reigns_over(trace, hurt_switch(trace))) if has_shares else (),
    )


def pack_study(study: Study) -> bytes:
    """Equal studies give equal bytes, so that two machines can confirm each other's."""
    # The profile's sets have another order in each process. In the other fields, order is meant.
    profile = to_builtins(study.profile, builtin_types=(bytes,), order="deterministic")
    return zstandard.compress(msgpack.encode({**asdict(study), "profile": profile}))


def unpack_study(packed: bytes) -> Study | None:
    """Decodes the analysis of a recording that `pack_study` encoded, for another worker to reuse.

    Returns None if another version of Winnow wrote it in a form that this one cannot read.
    """
    try:
        return msgpack.decode(zstandard.decompress(packed), type=Study)
    except (DecodeError, zstandard.ZstdError):
        return None
