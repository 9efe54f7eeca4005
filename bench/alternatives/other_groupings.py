"""Ways to tell bugs apart that lost to forms. Each adds to the violation."""

import re

from winnow.report.orderings import orderings_in_words
from winnow.report.shape import effects_of, shape_of, shape_of_effects
from winnow.trace.events import Input, Trace


def by_violation(result: Trace) -> str:
    return ""


def by_kinds_of_input(result: Trace) -> str:
    kinds = {each.line.do for each in result.records if isinstance(each, Input) and each.changed}
    return ", ".join(sorted(kinds))


def by_shape_and_orderings(result: Trace) -> str:
    orderings = (re.sub(r"[\d.]+", "#", words) for words in orderings_in_words(result))
    return "; ".join([shape_of(result), *orderings])


def by_shape_without_holds(result: Trace) -> str:
    return shape_of_effects([each for each in effects_of(result) if each.line.do != "hold"])
