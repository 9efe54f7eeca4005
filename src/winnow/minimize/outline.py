"""The little that a search needs to know of a trace."""

from msgspec import Struct

from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.record import Diagnosis
from winnow.minimize.clues.guesses import guess_suspicion
from winnow.minimize.clues.history import read_steps
from winnow.minimize.entries import Original
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.seeds import Seed
from winnow.trace.topologies.topology import Topology


class OutlinedInput(Struct, frozen=True, array_like=True, gc=False):
    number: int
    burst: int  # how many settles came before it
    at_s: float  # since the end of the start-up
    suspicion: float  # a guess at the chance that the bug needs it
    failure: int | None = None  # for a recovery, the number of the input that it undoes
    switches: tuple[int, ...] = ()  # without which it could not be applied
    had_effect: bool = True
    wait_s: float = 0.0
    kind: str = ""
    touched: tuple[str, ...] = ()
    line: Line = SETTLE
    master: int | None = None  # just before it


class Outline(Struct, frozen=True):
    original: Original
    inputs: tuple[OutlinedInput, ...]
    startup_s: float
    end_s: float  # when the violation was judged, since the end of the start-up
    grace_s: float  # that went by before then
    topology: Topology
    doubt: str = ""  # as in the trace's summary
    processes: tuple[str, ...] = ()  # of a replica, if it has several
    seeds: tuple[Seed, ...] = ()  # as they were recorded
    diagnosis: Diagnosis | None = None


def outline_of(trace: Trace) -> Outline:
    summary, header = trace.summary, trace.header
    violation = summary.violation
    if violation is None:
        raise BadInputError("the trace has no violation, so there is nothing to minimize")
    steps = read_steps(trace)
    suspicions = guess_suspicion(steps, violation, header.topology)
    inputs = tuple(
        OutlinedInput(
            number=step.number,
            burst=step.burst,
            at_s=step.at_s,
            suspicion=suspicion,
            failure=step.failure,
            switches=step.switches,
            had_effect=step.had_effect,
            wait_s=step.line.wait_s,
            kind=step.kind,
            touched=step.touched,
            line=step.line,
            master=step.master,
        )
        for step, suspicion in zip(steps, suspicions, strict=True)
    )
    switches = len(header.topology.switches)
    return Outline(
        original=Original(header.run_id, len(inputs), summary.events, switches, violation),
        inputs=inputs,
        startup_s=summary.startup_s,
        end_s=max(summary.seconds - summary.startup_s, steps[-1].at_s if steps else 0.0),
        grace_s=0.0 if violation.invariant == "crash" else header.target.check.grace_s,
        topology=header.topology,
        doubt=summary.doubt,
        processes=tuple(each.name for each in header.target.processes if not each.on),
        seeds=header.seeds,
        diagnosis=diagnose(trace),
    )
