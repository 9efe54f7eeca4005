"""Ways to tell bugs apart that lost to the shape of the trace. Each adds to the violation."""

import re

from winnow.report.orderings import orderings_in_words
from winnow.report.shape import shape_of
from winnow.trace.events import Input, Trace


def by_violation(result: Trace) -> str:
    return ""


def by_kinds_of_input(result: Trace) -> str:
    kinds = {each.line.do for each in result.records if isinstance(each, Input) and each.changed}
    return ", ".join(sorted(kinds))


def by_shape_and_orderings(result: Trace) -> str:
    orderings = (re.sub(r"[\d.]+", "#", words) for words in orderings_in_words(result))
    return "; ".join([shape_of(result), *orderings])
