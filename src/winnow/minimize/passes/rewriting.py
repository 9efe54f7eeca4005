"""Rewrites a lead's faults to simpler ones, so that one bug ends in one form.

    switch 7 goes down          link 7-3 goes down
    switch 7 comes up     ->    link 7-3 comes up
    link 7-3 goes down          link 7-3 goes down

The reboot was only a way to fail the link. All inputs of one kind on one thing are rewritten
together, and each keeps its number and its id. A rewritten lead must show the same violation as
often as any other, so it cannot slip to another symptom, nor cost any of the rate.

Moves of hosts are rewritten in every candidate: see `clues/moves.py`.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator

from msgspec.structs import replace

from winnow.minimize.candidates import complexity_of
from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes.workbench import Workbench
from winnow.replay.attempt import Subsequence
from winnow.trace.scenarios.kinds import FAILURE_OF, simpler_forms, subject_of, undo_of
from winnow.trace.scenarios.lines import Line

# A larger lead is far from any simplest form, and has too many ways to be rewritten.
_MOST_INPUTS = 16
_MOST_LINKS_OF_A_SWITCH = 3
# A race's orderings may not fit the new fault. One hit is enough for them to be learned anew.
_TRIES = 2


def ask_for_simpler_faults(bench: Workbench, lead: Trial, agenda: Agenda) -> bool:
    if lead.size.inputs > _MOST_INPUTS:
        return False
    is_open = False
    earlier = [each for each in bench.evidence.input_trials if each.inputs == lead.inputs]
    for candidate in _rewritten(bench, lead.subsequence):
        trial, faults = bench.trial(candidate), bench.candidates.lines_of(candidate)
        # What it did on other switches counts too.
        alike = (each for each in earlier if each.faults == trial.faults and each is not trial)
        missed = sum(
            each.misses + each.running
            for each in alike
            if not each.hits and bench.candidates.lines_of(each.subsequence) == faults
        )
        is_open |= agenda.want(trial, _TRIES - missed)
    return is_open


def ask_for_simpler_faults_again(
    bench: Workbench, lead: Trial, narrowed: Trial, agenda: Agenda
) -> bool:
    """With only the orderings that the race needs.

    A replica that is killed sends and gets less than one that is paused. To wait for all that the
    recording had makes the next input late, so the first tries may have missed for that alone.
    """
    needed = narrowed.subsequence.orderings
    if not needed or lead.size.inputs > _MOST_INPUTS or narrowed.misses:
        return False
    bare = replace(narrowed.subsequence, orderings=(), added=needed)
    is_open = [agenda.want(bench.trial(each), 1) for each in _rewritten(bench, bare)]
    return any(is_open)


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
