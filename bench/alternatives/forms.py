"""The form of a result, by which failures were grouped until patterns did better.

The search has already rewritten each result to its simplest faults, so little is left to do here.
Two results have one form if they break the same invariant in the same manner, and have the same

    stack, if it is a crash that shows one;
    or else steps on the link or host that is hurt, if there are three or more;
    or else shape (`shape.py`), apart from holds.

So "link A down, link A up, master killed, link A down" has the form of "link A down, link A up,
link A down", while "master killed, link A down" and a link that flaps twice are other bugs.
"""

import hashlib

from msgspec.structs import replace

from winnow.diagnosis.stack import stack_of
from winnow.report.shape import effects_of, shape_of_effects
from winnow.trace.events import Input, Trace
from winnow.trace.sameness import manner_of
from winnow.trace.scenarios.kinds import touched_by
from winnow.trace.scenarios.lines import Line
from winnow.trace.violation import Witness

FORM_LENGTH = 12
# Many bugs need a link to fail, or to fail and come back. Few need the same three things of it.
_TELLING_STEPS = 3


def form_of(result: Trace) -> str:
    violation = result.summary.violation
    assert violation is not None
    witness = violation.witnesses[0]
    # A hold only arranges the timing, which another run of the bug gets by an ordering.
    effects = (each for each in effects_of(result) if each.line.do != "hold")
    steps = [step for each in effects for step in _spelt_out(each)]
    on_the_hurt = [each for each in steps if _is_hurt_by(witness, each)]
    telling = on_the_hurt if len(on_the_hurt) >= _TELLING_STEPS else steps
    error = witness.place if violation.invariant == "crash" else ""
    cause = stack_of(result) or shape_of_effects(telling)
    essence = violation.invariant, manner_of(witness), error, cause
    return hashlib.sha256(ascii(essence).encode()).hexdigest()[:FORM_LENGTH]


def _spelt_out(step: Input) -> list[Input]:
    """To reset a switch's channel is to take it down and bring it up, and a form has no timing."""
    line = step.line
    if line.do != "channel-reset" or line.switch is None:
        return [step]
    down = Line("channel-down", switch=line.switch, replica=line.replica)
    return [replace(step, line=each) for each in (down, replace(down, do="channel-up"))]


def _is_hurt_by(witness: Witness, step: Input) -> bool:
    if step.line.do == "host-move":
        return step.line.host in witness.hosts[1:]
    return witness.kind == "dead-link" and witness.place in touched_by(step.line)
