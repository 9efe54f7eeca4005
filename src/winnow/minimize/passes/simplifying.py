"""Rewrites the faults of the best trace so far to simpler ones, and frees it of random seeds.

Faults are rewritten so that one bug ends in one form:

    switch 7 goes down          link 7-3 goes down
    switch 7 comes up     ->    link 7-3 comes up
    link 7-3 goes down          link 7-3 goes down

The reboot was only a way to fail the link. All inputs of one kind on one thing are rewritten
together, and each keeps its number and its id. Moves of hosts are rewritten in every shortened
trace: see `clues/moves.py`.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator

from msgspec.structs import replace

from winnow.minimize.candidates import complexity_of
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.scheduler import Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence
from winnow.trace.scenarios.kinds import FAILURE_OF, simpler_forms, subject_of, undo_of
from winnow.trace.scenarios.lines import Line
from winnow.trace.seeds import simpler_seeds


def fewer_seeds(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far without each of the controller's recorded random seeds in
    turn.

    A replay draws a seed that is left out afresh, which shows whether the bug depends on it.
    """
    for seeds in simpler_seeds(bench.candidates.seeds_of(lead.subsequence)):
        candidate = replace(lead.subsequence, seeds=seeds)
        yield Proposal(candidate, chance=0.2)
        if not bench.evidence.trial(candidate).misses:
            break


def simpler_faults(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far with one of its faults rewritten to a simpler one, such as a
    kill in place of a pause. That is tried again once the trace has few timing constraints left.

    A replica that is killed sends and gets less than one that is paused. To wait for all the
    recorded messages then makes the next input late, so the first tries may have failed to
    reproduce the bug for that alone.
    """
    candidate = lead.subsequence
    if candidate.orderings:
        candidate = replace(candidate, orderings=(), added=candidate.orderings)
    if lead.size.inputs <= FEW_INPUTS:
        yield from (Proposal(each, chance=0.05) for each in _rewritten(bench, candidate))


def _rewritten(bench: Workbench, lead: Subsequence) -> Iterator[Subsequence]:
    lines = bench.candidates.lines_of(lead)
    by_subject: dict[Hashable, list[int]] = defaultdict(list)
    for number, line in lines.items():
        by_subject[subject_of(line)].append(number)
    for numbers in by_subject.values():
        first = next((number for number in numbers if lines[number].do not in FAILURE_OF), None)
        if first is None:
            continue
        for failure in _simpler_than(bench, lead, first, lines[first]):
            rewrites = dict(lead.rewrites)
            for number in numbers:
                old = lines[number]
                new = (undo_of(failure) if old.do in FAILURE_OF else failure) or old
                rewrites[number] = replace(new, id=old.id, wait_s=old.wait_s, after=old.after)
            if complexity_of(failure) < complexity_of(lines[first]):
                yield bench.candidates.tidied(replace(lead, rewrites=tuple(rewrites.items())))


def _simpler_than(bench: Workbench, lead: Subsequence, number: int, line: Line) -> Iterator[Line]:
    if line.do == "switch-down" and line.switch is not None:
        for other in _likely_neighbours(bench, lead, line.switch):
            yield Line("link-down", a=min(line.switch, other), b=max(line.switch, other))
        # A controller that uses no roles has no master, and mostly just one replica.
        master = bench.candidates.inputs[number].master or 0
        yield Line("channel-down", switch=line.switch, replica=master)
    if line.do in ("controller-pause", "partition"):
        yield Line("controller-crash", replica=line.replica, process=line.process)
    if line.do == "partition":
        yield Line("controller-pause", replica=line.replica, process=line.process)
    yield from simpler_forms(replace(line, alias=None))


def _likely_neighbours(bench: Workbench, lead: Subsequence, switch: int) -> list[int]:
    """Returns up to three switches that are linked to this one, so that a link's failure can be
    tried in place of the switch's. Those across a link that fails anyway come first.
    """
    lines = bench.candidates.lines_of(lead).values()
    ends = {end for line in lines if switch in (line.a, line.b) for end in (line.a, line.b)}
    neighbours = bench.candidates.network.neighbours(switch)
    present = [each for each in neighbours if lead.switches is None or each in lead.switches]
    return sorted(present, key=lambda each: each not in ends)[:3]
