"""A scenario's `drop` and `hold` inputs.

Each waits for the next message that matches its pattern, and then loses or delays it. No I/O.
"""

from dataclasses import dataclass

from winnow.testbed.gate.watching import SentMessage
from winnow.trace.scenarios.lines import Selector
from winnow.trace.scenarios.selecting import contradict


@dataclass(eq=False)
class Trap:
    number: int  # of its input
    selector: Selector
    is_drop: bool


class Traps:
    def __init__(self) -> None:
        self.armed: list[Trap] = []
        self._holding: list[Trap] = []
        self.catches: list[int] = []  # the numbers of those that caught a message
        self.missed: list[int] = []  # the numbers of those that ended without a catch

    def spring(self, message: SentMessage) -> Trap | None:
        for trap in self.armed:
            if message.fits(trap.selector):
                self.catch(trap)
                return trap
        return None

    def catch(self, trap: Trap) -> None:
        self.armed.remove(trap)
        self.catches.append(trap.number)
        if not trap.is_drop:
            self._holding.append(trap)

    def release(self, selector: Selector) -> list[Trap]:
        """Carries out a `release`: ends each `hold` input whose message pattern does not contradict
        this one.

        It returns the holds that had caught a message, so that their messages can be delivered.
        """

        def is_ended(trap: Trap) -> bool:
            return not (trap.is_drop or contradict(trap.selector, selector))

        self.missed += [trap.number for trap in self.armed if is_ended(trap)]
        self.armed = [trap for trap in self.armed if not is_ended(trap)]
        ended = [trap for trap in self._holding if is_ended(trap)]
        self._holding = [trap for trap in self._holding if not is_ended(trap)]
        return ended

    def disarm(self) -> None:
        self.missed += [trap.number for trap in self.armed]
        self.armed = []
