"""A few faults and their timing, with the places left open, so that they fit any network.

    SketchStep("link-down", spot=0, traps=(SketchTrap("hold", "to-switch FLOW_MOD"),),
         awaits="to-switch FLOW_MOD")
    SketchStep("controller-crash", role="master", settles=True)
    SketchStep("link-up", spot=0)

reads: fail a link that carries traffic, and hold the first flow-mod that comes of it. Once that has
been sent, kill the master. Let the network settle, and mend the link.

Sketches come back from workers, which run other people's code, so every field has its bounds.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS
from winnow.trace.scenarios.lines import Action

MOST_STEPS = 32
MOST_TRAPS = 4  # of one step

Role = Literal["master", "backup", "any"]
Name = Annotated[str, Meta(max_length=200)]


class SketchTrap(Struct, frozen=True, array_like=True, gc=False):
    """A hold or a drop, laid just before an input, for a message that the input will cause."""

    do: Literal["hold", "drop"]
    sign: Name
    # For OpenFlow: at one of the input's own switches, at all of them, or at another of the
    # sketch's. News often travels two ways, so between replicas "all" takes two messages.
    where: Literal["here", "all", "nearby", "anywhere"] = "anywhere"
    role: Role = "any"  # of the replica that gets the message
    # A hold is released after so many further inputs. With 0, it lasts until the settle.
    lasts: Annotated[int, Meta(ge=0, le=MOST_STEPS)] = 0


class SketchStep(Struct, frozen=True, array_like=True, gc=False):
    """One input, and when the next goes in: at once, after a pause, or on a sign."""

    do: Action
    spot: int = 0  # see terrain.Scene. A recovery mends what failed at the same spot
    role: Role = "any"
    variant: int = 0  # seeds the input's other choices, such as which command is run
    traps: Annotated[tuple[SketchTrap, ...], Meta(max_length=MOST_TRAPS)] = ()
    awaits: Name = ""
    pause_s: Annotated[float, Meta(ge=0, le=3600)] = 0.0
    settles: bool = False  # the last step always does
    # Of two messages that the input brings to the replicas, the first overtakes the second.
    overtakes: tuple[Name, Name] | None = None

    @property
    def kind(self) -> str:
        """As `kind_of` will most likely name the input."""
        if "replica" in KINDS[self.do].required and self.do not in FAILURE_OF:
            return f"{self.do} {'master' if self.role == 'master' else 'backup'}"
        return self.do


Sketch = Annotated[tuple[SketchStep, ...], Meta(max_length=MOST_STEPS)]
