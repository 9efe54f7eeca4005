"""Sums up what the minimizer needs to know of a trace, so that a farm's coordinator can run the
search without reading the trace itself.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.record import Diagnosis
from winnow.minimize.clues.guesses import guess_suspicion
from winnow.minimize.clues.history import OutlinedInput, bursts_that_wrote, read_steps
from winnow.minimize.entries import Original
from winnow.replay.derive.overlap import may_move
from winnow.replay.learn.fingerprints import ControllerProfile
from winnow.replay.learn.leadership import is_shared
from winnow.replay.rewrites.catalogue import rewrites_of
from winnow.replay.rewrites.rewrite import Rewrite
from winnow.trace.crashes import with_crash_read_anew
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace
from winnow.trace.scenarios.fairness import FairFaults, fair_faults
from winnow.trace.scenarios.rounds import as_one_round
from winnow.trace.seeds import Seed
from winnow.trace.targets.target import AT_ONCE
from winnow.trace.topologies.topology import Topology

# Overlapping costs a search one more replay of the whole trace, which it must be likely to repay.
_FEWEST_EVENTS_TO_OVERLAP, _FEWEST_BURSTS_TO_OVERLAP, _MOST_STAYING_SHARE = 50_000, 64, 0.2


class Outline(Struct, frozen=True):
    original: Original
    inputs: tuple[OutlinedInput, ...]
    startup_s: float
    end_s: float  # when the violation was judged, since the end of the start-up
    grace_s: float  # that went by before then
    topology: Topology
    doubt: str = ""  # as in the trace's summary
    seeds: tuple[Seed, ...] = ()  # as they were recorded
    diagnosis: Diagnosis | None = None
    rewrites: tuple[Rewrite, ...] = ()  # strong faults to try in the place of its accidents
    fair_faults: FairFaults = FairFaults()
    may_overlap: bool = False  # its long replays are far quicker so (replay/derive/overlap.py)
    is_of_a_lab: bool = False
    has_shares: bool = False  # beside a store, and each switch has a master of its own


def outline_of(trace: Trace, profile: ControllerProfile | None = None) -> Outline:
    """Give the `profile` of the trace's study, if there is one, to spare learning it again."""
    trace = as_one_round(trace)
    summary, header = trace.summary, trace.header
    violation = summary.violation
    if violation is None:
        raise BadInputError("the trace has no violation, so there is nothing to minimize")
    steps = read_steps(trace)
    writing = bursts_that_wrote(trace, violation.witnesses[0], steps)
    suspicions = guess_suspicion(steps, violation, header.topology, writing)
    inputs = tuple(replace(it, suspicion=each) for it, each in zip(steps, suspicions, strict=True))
    switches = len(header.topology.switches)
    diagnosis = diagnose(replace(trace, summary=with_crash_read_anew(summary, rewords=True)))
    return Outline(
        original=Original(
            header.run_id, len(inputs), summary.events, switches, violation, mistake=diagnosis
        ),
        inputs=inputs,
        startup_s=summary.startup_s,
        end_s=max(summary.seconds - summary.startup_s, steps[-1].at_s if steps else 0.0),
        grace_s=0.0 if violation.invariant in AT_ONCE else header.target.check.grace_s,
        topology=header.topology,
        doubt=summary.doubt,
        seeds=header.seeds,
        diagnosis=diagnosis,
        rewrites=rewrites_of(trace, diagnosis, profile),
        fair_faults=fair_faults(header.target),
        may_overlap=summary.events >= _FEWEST_EVENTS_TO_OVERLAP and _has_bursts_to_move(steps),
        is_of_a_lab=bool(header.target.nodes),
        has_shares=len(header.target.processes) > 1 and is_shared(trace),
    )


def _has_bursts_to_move(steps: Sequence[OutlinedInput]) -> bool:
    bursts = {each.burst for each in steps}
    staying = {each.burst for each in steps if not may_move(each.line, each.master)}
    are_many = len(bursts) >= _FEWEST_BURSTS_TO_OVERLAP
    return are_many and len(staying) <= _MOST_STAYING_SHARE * len(bursts)


def with_priors(outline: Outline, needed_kinds: Sequence[str]) -> Outline:
    """Makes inputs more suspect if their kind was needed for the controller's earlier bugs.

    `needed_kinds` has the kind of every input of those bugs' minimized traces. Each suspicion is
    scaled by how much more often its kind was needed there than this trace's own guesses would have
    expected.
    """
    needed, total = Counter(needed_kinds), sum(each.suspicion for each in outline.inputs) or 1.0
    expected: dict[str, float] = defaultdict(float)
    for each in outline.inputs:
        expected[each.kind] += len(needed_kinds) * each.suspicion / total
    # The root keeps a bug of a new kind within reach of the first guesses.
    factors = {kind: math.sqrt((needed[kind] + 1) / (expected[kind] + 1)) for kind in expected}
    scaled = (replace(it, suspicion=it.suspicion * factors[it.kind]) for it in outline.inputs)
    return replace(outline, inputs=tuple(scaled))
