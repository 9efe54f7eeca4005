"""Ways to group results by their diagnoses that lost to `diagnosis/pattern.py`."""

from collections.abc import Callable

from winnow.diagnosis.pattern import pattern_of
from winnow.diagnosis.record import Diagnosis

_OF_THE_NEWS = ("same-thing-changing", "other-thing-changing")


def by_harm_and_course(found: Diagnosis) -> object:
    """What was lost, and hardly when."""
    return found.invariant, found.harm, found.stack or (found.news, found.timing)


def by_first_circumstance(found: Diagnosis) -> object:
    """All that its title says."""
    when = () if found.course == "undone" or found.stack else found.circumstances[:1]
    return by_harm_and_course(found), when


def by_circumstances_alone(found: Diagnosis) -> object:
    """Takes it for granted that a bug which needs a fault loses any news, with any harm."""
    faults = [each for each in found.circumstances if each not in _OF_THE_NEWS]
    is_by_a_fault = faults and found.invariant != "crash" and found.course != "undone"
    return tuple(faults) if is_by_a_fault else pattern_of(found)


PATTERNS: dict[str, Callable[[Diagnosis], object]] = {
    "harm, news and course": by_harm_and_course,
    "those, and the first circumstance": by_first_circumstance,
    "circumstances alone, where there is a fault": by_circumstances_alone,
}
