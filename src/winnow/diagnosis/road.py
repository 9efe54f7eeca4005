"""Sums up the inputs of a minimal trace in a few words, such as "master killed, link A down".

That summary is a *road*: one of the many sequences of inputs that lead to a bug. Links, switches
and hosts get letters in place of their names, so that the same inputs read the same wherever in the
network they happened. The list of bugs shows each bug's roads, but does not group by them.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import islice

from winnow.diagnosis.chronicle import Chronicle, Step
from winnow.trace.events import Trace
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Selector
from winnow.trace.scenarios.rounds import is_of_an_earlier_round

MAX_ROAD_LENGTH = 1000
_LONGEST_FOLDED = 4  # the most phrases in a run that is written once, with a count


def road_of(trace: Trace) -> str:
    """Sums up a trace's inputs in a few words, such as "master killed, link A down".

    It leaves out the inputs that changed nothing. It also leaves out those that release a held
    message, since waiting for the network to go quiet releases it too.
    """
    names: dict[str, dict[object, str]] = defaultdict(dict)
    steps = (step for step in Chronicle(trace).steps if KINDS[step.line.do].brief)
    phrases = [_phrase(step, names) for step in steps if not is_of_an_earlier_round(step.number)]
    # Even the shortest phrases fill the road long before there are so many.
    return (
        ", ".join(islice(_folded(phrases), MAX_ROAD_LENGTH))[:MAX_ROAD_LENGTH] or "start-up alone"
    )


def _phrase(step: Step, names: dict[str, dict[object, str]]) -> str:
    """Puts one input into a few words, such as "link A down".

    `names` holds what each link, switch, host and replica has been called so far.
    """
    line, template = step.line, KINDS[step.line.do].brief
    things = {"link": frozenset((line.a, line.b)), "switch": line.switch, "host": line.host}
    words = {"name": line.name, "command": " ".join(line.command)}
    for kind, thing in things.items():
        if f"{{{kind}}}" in template:
            rounds, letter = divmod(len(names[kind]), 26)
            words[kind] = names[kind].setdefault(thing, f"{kind} {chr(65 + letter)}{rounds or ''}")
    if line.replica is not None:  # it is called after the role that it had when first touched
        role = "master" if line.replica == step.master else "backup"
        role = "replica" if step.master is None else role
        count = 1 + sum(name.startswith(role) for name in names["replica"].values())
        name = f"{role} {count}" if count > 1 else role
        words["replica"] = names["replica"].setdefault(line.replica, name)
    selector = line.selector or Selector()
    is_between_peers = (selector.sender, selector.receiver, selector.contains) != (None,) * 3
    words["message"] = selector.type or ("peer message" if is_between_peers else "message")
    narrowed = ", ".join(filter(None, (line.process, line.channel, line.way)))
    return template.format(**words) + (f" [{narrowed}]" if narrowed else "")


def _folded(phrases: list[str]) -> Iterator[str]:
    """Shortens a list of phrases by counting repetitions, as in "host A moves x10" or "(link A
    down, link A up) x2".
    """
    while phrases:
        units = (phrases[:length] for length in range(1, _LONGEST_FOLDED + 1))
        unit = next((each for each in units if phrases[: 2 * len(each)] == 2 * each), phrases[:1])
        times = 1
        while phrases[: (times + 1) * len(unit)] == (times + 1) * unit:
            times += 1
        words = f"({', '.join(unit)})" if len(unit) > 1 else unit[0]
        yield f"{words} x{times}" if times > 1 else words
        phrases = phrases[times * len(unit) :]
