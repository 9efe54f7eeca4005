"""Moves the lead to a handful of switches, and rewrites its faults to simpler ones.

Switches are not cut at random, which would mostly leave the network in pieces. `clues/network.py`
makes three networks around the lead. Faults are rewritten so that one bug ends in one form:

    switch 7 goes down          link 7-3 goes down
    switch 7 comes up     ->    link 7-3 comes up
    link 7-3 goes down          link 7-3 goes down

The reboot was only a way to fail the link. All inputs of one kind on one thing are rewritten
together, and each keeps its number and its id. Moves of hosts are rewritten in every candidate: see
`clues/moves.py`.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator
from itertools import islice

from msgspec.structs import replace

from winnow.minimize.candidates import complexity_of
from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.scheduler import Proposal
from winnow.minimize.workbench import FEW_INPUTS, Workbench
from winnow.replay.attempt import Subsequence
from winnow.trace.scenarios.kinds import FAILURE_OF, simpler_forms, subject_of, undo_of
from winnow.trace.scenarios.lines import Line
from winnow.trace.seeds import simpler_seeds

# With more, the inputs name so many switches that there is little to gain.
_MOST_INPUTS_ON_FEW_SWITCHES = 128
_MOST_LINKS_OF_A_SWITCH = 3


def far_fewer_switches(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """This comes early: every later replay starts sooner, and has fewer paths to choose from."""
    if not bench.shrinks_topology or lead.size.inputs > _MOST_INPUTS_ON_FEW_SWITCHES:
        return
    smaller = (e for e in bench.evidence.trials.values() if e.size.switches < lead.size.switches)
    misses = sum(each.misses for each in smaller if each.inputs >= lead.inputs)
    candidate = bench.candidates.on_switches(lead.subsequence, SwitchPicker.as_recorded)
    if bench.evidence.unsound_switches < len(candidate.switches or ()) <= lead.size.switches / 2:
        yield Proposal(candidate, chance=0.3 / (1 + misses) ** 2)
    if lead.size.inputs <= FEW_INPUTS and not misses:
        yield from islice(fewer_switches(bench, lead), 1)


def fewer_switches(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    if not bench.shrinks_topology or lead.size.inputs > _MOST_INPUTS_ON_FEW_SWITCHES:
        return
    for choose in (SwitchPicker.fewest, SwitchPicker.as_recorded, SwitchPicker.with_neighbours):
        candidate = bench.candidates.on_switches(lead.subsequence, choose)
        if len(candidate.switches or ()) > bench.evidence.unsound_switches:
            yield Proposal(candidate, chance=0.2)


def fewer_paths(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """An input may be needed only to close a path, which a network without that input lacks."""
    if not bench.shrinks_topology or lead.size.inputs > FEW_INPUTS:
        return
    on_switches = bench.candidates.on_switches
    fewest = on_switches(lead.subsequence, SwitchPicker.fewest).switches
    for kept in bench.facts.groups_of(lead.subsequence.inputs).each_less_one:
        smaller = on_switches(replace(lead.subsequence, inputs=kept.sorted()), SwitchPicker.fewest)
        is_sound = len(smaller.switches or ()) > bench.evidence.unsound_switches
        if is_sound and smaller.switches not in (fewest, lead.subsequence.switches):
            yield Proposal(smaller, chance=0.03)


def fewer_seeds(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Each replay draws afresh the controller's seeds that it does not name."""
    for seeds in simpler_seeds(bench.candidates.seeds_of(lead.subsequence)):
        candidate = replace(lead.subsequence, seeds=seeds)
        yield Proposal(candidate, chance=0.2)
        if not bench.evidence.trial(candidate).misses:
            break


def simpler_faults(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """They are tried again once the orderings are few.

    A replica that is killed sends and gets less than one that is paused. To wait for all that the
    recording had makes the next input late, so the first tries may have missed for that alone.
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
        if (master := bench.candidates.inputs[number].master) is not None:
            yield Line("channel-down", switch=line.switch, replica=master)
    if line.do in ("controller-pause", "partition"):
        yield Line("controller-crash", replica=line.replica, process=line.process)
    if line.do == "partition":
        yield Line("controller-pause", replica=line.replica, process=line.process)
    yield from simpler_forms(replace(line, alias=None))


def _likely_neighbours(bench: Workbench, lead: Subsequence, switch: int) -> list[int]:
    """Those across a link that the lead fails anyway come first."""
    lines = bench.candidates.lines_of(lead).values()
    ends = {end for line in lines if switch in (line.a, line.b) for end in (line.a, line.b)}
    neighbours = bench.candidates.network.neighbours(switch)
    present = [each for each in neighbours if lead.switches is None or each in lead.switches]
    return sorted(present, key=lambda each: each not in ends)[:_MOST_LINKS_OF_A_SWITCH]
