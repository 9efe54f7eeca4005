"""A model of a controller that makes a loop, and of a result in which a fault helps with that."""

from dataclasses import dataclass

from msgspec.structs import replace

from tests.minimize.planted import RECORDED
from winnow.diagnosis.record import Diagnosis
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.history import Habits, History, PlayedLine, Wave
from winnow.trace.scenarios.lines import SETTLE, Line, Selector

FAULT, AWAY, BACK = 2, 6, 10
RESULT = Subsequence((FAULT, AWAY, BACK), orderings=())
PLAIN = Diagnosis(
    "loop",
    "loop",
    "host h1",
    "host-move",
    (AWAY, BACK),
    "answered-wrongly",
    circumstances=("same-thing-changing",),
    news_input=BACK,
)
HELPED = replace(PLAIN, circumstances=("same-thing-changing", "replicas-apart"))

_ANSWER = tuple(Wave(Selector(3, type=it), 0, 0, 0) for it in ("PACKET_OUT", "FLOW_MOD"))
STEPS = (
    PlayedLine(Line("partition", replica=0), FAULT, 0, master=0),
    PlayedLine(Line("host-move", host="h1", switch=3, port=4), AWAY, 0, master=0),
    PlayedLine(Line("host-move", host="h1", switch=4, port=4, wait_s=0.08), BACK, 0, master=0),
    PlayedLine(SETTLE, None, 0, waves=_ANSWER),
)
HISTORY = History(Habits(0.02, 2.0, True, False), (STEPS,))
HIT = Attempt("reproduced", "", violation=RECORDED, history=HISTORY, diagnosis=HELPED)


@dataclass(frozen=True)
class Racing:
    window: str = "FLOW_MOD"  # with no fault, the host must move back just after this message
    shows: Diagnosis = PLAIN  # if it does
    fails_at_any_pace: bool = False  # with the fault. That is a second bug

    def answer(self, step: Subsequence) -> Attempt:
        after = step.extras[-1].line.after
        if FAULT in step.inputs:
            seen = HELPED if self.fails_at_any_pace else None
        else:
            seen = self.shows if after and after.type == self.window else None
        clean = Attempt("missed", "", history=HISTORY)
        return replace(HIT if seen else clean, subsequence=step.identity(), diagnosis=seen)
