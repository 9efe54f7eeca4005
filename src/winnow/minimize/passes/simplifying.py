"""Rewrites the faults of the best trace so far to simpler ones, and its setting to a plainer one.

Faults are rewritten so that one bug ends in one form:

    switch 7 goes down          link 7-3 goes down
    switch 7 comes up     ->    link 7-3 comes up
    link 7-3 goes down          link 7-3 goes down

The reboot was only a way to fail the link. All inputs of one kind on one thing are rewritten
together, and each keeps its number and its id. Moves of hosts are rewritten in every shortened
trace: see `clues/moves.py`.
"""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator

from msgspec.structs import replace

from winnow.minimize.candidates import complexity_of
from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.passes.network import on_network
from winnow.minimize.scheduler import Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence
from winnow.trace.scenarios.kinds import FAILURE_OF, simpler_forms, subject_of, undo_of
from winnow.trace.scenarios.lines import Line


def as_before(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best inputs so far in the simplest form in which a longer trace has hit. The
    orderings, faults and switches that were enough for that one probably still are.
    """
    longer = (each for each in bench.evidence.leads if lead.inputs < each.inputs)
    listed = (each for each in longer if each.size.inputs <= FEW_INPUTS and not each.size.unlisted)
    if simplest := min(listed, key=lambda each: each.size[1:], default=None):
        candidate, inputs = simplest.subsequence, lead.subsequence.inputs
        edges = (
            it for it in candidate.orderings or () if it.line not in simplest.inputs - lead.inputs
        )
        gaps = bench.pacing.own_gaps(candidate, inputs)
        shorter = replace(candidate, inputs=inputs, orderings=tuple(edges), gaps=gaps)
        shorter = bench.candidates.tidied(shorter)
        plainer = in_likely_setting(bench, lead, shorter)
        yield Proposal(
            plainer if is_hopeful(bench, plainer) else shorter, chance=0.6, is_aside=True
        )


def plainer_setting(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far on fewer switches."""
    candidate = lead.subsequence
    plainest = on_network(bench, candidate, SwitchPicker.fewest)
    yield Proposal(plainest, chance=0.5, is_aside=True)
    if plainest == candidate or is_hopeful(bench, plainest):
        return
    choices = SwitchPicker.fewest, SwitchPicker.as_recorded, SwitchPicker.with_neighbours
    for choose in choices:
        yield Proposal(on_network(bench, candidate, choose), chance=0.3, is_aside=True)


def in_likely_setting(bench: Workbench, lead: Trial, candidate: Subsequence) -> Subsequence:
    """Gives a variant of the best trace the switches that the best trace will probably end with, so
    that the variant need not be tried again once those have changed.
    """
    if is_hopeful(bench, on_network(bench, lead.subsequence, SwitchPicker.fewest)):
        return on_network(bench, candidate, SwitchPicker.fewest)
    return candidate


def is_hopeful(bench: Workbench, candidate: Subsequence) -> bool:
    trial = bench.evidence.trial(candidate)
    return not (trial.misses or trial.is_unsound or bench.acceptance.is_barred(trial)) and not any(
        each.misses and not each.hits and each.covers(trial) for each in bench.evidence.kin(trial)
    )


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
    if lead.size.inputs <= FEW_INPUTS and not bench.effort.are_starts_dear:
        # A rewrite that has missed is not tried again for each input that goes.
        missed: Counter[tuple[int, Line]] = Counter()
        for trial in bench.first_rounds.trials.values():
            if trial.kind == simpler_faults.__name__ and not (trial.hits or trial.later_hits):
                missed.update(dict.fromkeys(trial.faults[1], len(trial.attempts)))
        for each in _rewritten(bench, candidate):
            new = set(bench.candidates.faults_of(each)[1]).difference(lead.faults[1])
            if all(missed[rewrite] < 2 + bench.acceptance.is_shaky for rewrite in new):
                yield Proposal(each, chance=0.2)


def _rewritten(bench: Workbench, lead: Subsequence) -> Iterator[Subsequence]:
    lines = bench.candidates.lines_of(lead)
    by_subject: dict[Hashable, list[int]] = defaultdict(list)
    for number, line in lines.items():
        by_subject[subject_of(line)].append(number)
    for numbers in by_subject.values():
        first = next((number for number in numbers if lines[number].do not in FAILURE_OF), None)
        if first is None:
            continue
        simpler = _simpler_than(bench, lead, first, lines[first])
        for failure in filter(bench.outline.fair_faults.allows, simpler):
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
