"""What fuzzing has learned about one controller. No I/O.

Everything in it adds up. A run starts from the shared knowledge and hands back only what it has
added, so the lessons of 600 workers can be merged in any order.
"""

import math
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from winnow.fuzz.sketch import Name, Sketch

# A controller that puts random words in its messages would otherwise fill the memory.
MOST_SITUATIONS = 40_000
MOST_SIGNS = 300
MOST_KINDS = 200
# What paid longer ago than this, in seconds spent on that same choice, is mostly forgotten.
_PAY_FADES_S = 120.0

ALL_INPUTS = "any input"

Count = Annotated[int, Meta(ge=0, le=2**48)]
Amount = Annotated[float, Meta(ge=0, le=1e12)]


class Reached(Struct, array_like=True, gc=False):
    """How often one situation came about, and one way to it."""

    times: Count = 0  # bursts
    tries: Count = 0  # how often its sketch was taken up to be varied
    sketch: Sketch = ()  # its last step brought the situation about
    cost_s: Amount = 0.0  # of playing it
    delay_s: Amount = 0.0  # from its last step until the situation


class Reaction(Struct, array_like=True, gc=False):
    """How one sign follows one kind of input."""

    times: Count = 0
    times_local: Count = 0  # at a switch that the input named
    log_delays: Annotated[float, Meta(ge=0, le=1e15)] = 0.0  # summed, of microseconds

    @property
    def delay_s(self) -> float:
        """The geometric mean, which one stray election does not spoil."""
        return math.exp(min(self.log_delays / max(self.times, 1), 20)) / 1e6


class Pay(Struct, array_like=True, gc=False):
    """What a choice, such as a topology or a kind of fault, has brought of late."""

    gain: Amount = 0.0  # a burst whose rarest situation has come n times is worth 1/n
    seconds: Amount = 0.0

    def add(self, other: "Pay") -> None:
        kept = math.exp(-other.seconds / _PAY_FADES_S)
        self.gain = self.gain * kept + other.gain
        self.seconds = self.seconds * kept + other.seconds

    @property
    def rate(self) -> float:
        return self.gain / max(self.seconds, 0.001)


class Knowledge(Struct):
    situations: dict[Annotated[str, Meta(max_length=500)], Reached] = {}
    inputs: dict[Name, Count] = {}  # by kind
    reactions: dict[Name, dict[Name, Reaction]] = {}  # by kind of input, then by sign
    pay: dict[Name, Pay] = {}  # by kind of fault

    def absorb(self, lesson: "Knowledge") -> None:
        for name, reached in lesson.situations.items():
            if name in self.situations or len(self.situations) < MOST_SITUATIONS:
                _add_reached(self.situations.setdefault(name, Reached()), reached)
        for kind, times in lesson.inputs.items():
            if kind in self.inputs or len(self.inputs) < MOST_KINDS:
                self.inputs[kind] = self.inputs.get(kind, 0) + times
                _add_reactions(self.reactions.setdefault(kind, {}), lesson.reactions.get(kind, {}))
        for kind, pay in lesson.pay.items():
            if kind in self.pay or len(self.pay) < MOST_KINDS:
                self.pay.setdefault(kind, Pay()).add(pay)

    def times(self, situation: str) -> int:
        reached = self.situations.get(situation)
        return reached.times if reached else 0

    def faded(self) -> "Knowledge":
        """For the next night. The build is new, so all is worth another try, the rarest first."""
        situations = {
            name: replace(each, times=math.ceil(math.sqrt(each.times)), tries=0)
            for name, each in self.situations.items()
            # What came once and was looked for in vain was chance, or is gone from the controller.
            if each.times > 1 or not each.tries
        }
        return Knowledge(situations, self.inputs, self.reactions)


def _add_reached(known: Reached, new: Reached) -> None:
    known.times += new.times
    known.tries += new.tries
    if new.sketch:
        known.sketch, known.cost_s, known.delay_s = new.sketch, new.cost_s, new.delay_s


def _add_reactions(known: dict[str, Reaction], new: dict[str, Reaction]) -> None:
    for sign, reaction in new.items():
        if sign in known or len(known) < MOST_SIGNS:
            total = known.setdefault(sign, Reaction())
            total.times += reaction.times
            total.times_local += reaction.times_local
            total.log_delays += reaction.log_delays
