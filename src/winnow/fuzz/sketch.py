"""A *sketch* is a few faults and their timing. Their places are left open, to fit any network.

    SketchStep("link-down", spot=0, traps=(SketchTrap("hold", "to-switch FLOW_MOD"),),
         awaits="to-switch FLOW_MOD")
    SketchStep("controller-crash", role="master", settles=True)
    SketchStep("link-up", spot=0)

reads: fail a link that carries traffic, and hold the first flow-mod that comes of it. Once that has
been sent, kill the master. Let the network settle, and mend the link.
"""

from typing import Literal

from msgspec import Struct

from winnow.fuzz.signs import Sign
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS
from winnow.trace.scenarios.lines import Action

Role = Literal["master", "backup", "any"]
Where = Literal["here", "all", "nearby", "anywhere"]


class SketchTrap(Struct, frozen=True):
    """A plan to hold or drop a message that an input will cause.

    It is set up just before that input.
    """

    do: Literal["hold", "drop"]
    sign: Sign
    # For OpenFlow: at one of the input's own switches, at all of them, or at a switch close by.
    # Between replicas "all" takes two messages, since a master tells each of its two backups.
    where: Where = "anywhere"
    role: Role = "any"  # of the replica that gets the message
    # A hold is released after so many further inputs. With 0, it lasts until the settle.
    lasts: int = 0


class SketchStep(Struct, frozen=True):
    """One planned input, with its exact place left open, and when the next goes in: at once, after
    a pause, or when a message is seen.
    """

    do: Action
    spot: int = 0  # a place, numbered as in terrain.py. A recovery mends what failed there
    role: Role = "any"
    variant: int = 0  # seeds the input's other choices, such as which command is run
    traps: tuple[SketchTrap, ...] = ()
    awaits: Sign = ""
    pause_s: float = 0.0
    settles: bool = False  # the last step always does
    # Of two messages that the input brings to the replicas, the first overtakes the second.
    overtakes: tuple[Sign, Sign] | None = None

    @property
    def kind(self) -> str:
        """The name under which reactions to this input are counted, such as "partition master"."""
        if "replica" in KINDS[self.do].required and self.do not in FAILURE_OF:
            return f"{self.do} {'master' if self.role == 'master' else 'backup'}"
        return self.do


Sketch = list[SketchStep]
