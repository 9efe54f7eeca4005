"""An event of the run that is under way, as the gate sees it."""

from dataclasses import dataclass

from winnow.replay.attempt import Tally
from winnow.replay.fingerprints import Print, Printer, Sort
from winnow.replay.plan import Layer
from winnow.trace.events import Node, StateChange
from winnow.trace.lines import Selector
from winnow.trace.selecting import selects, selects_message


@dataclass(slots=True)
class Live:
    position: int
    source: Node
    dest: Node  # of a state change, the same as its source
    content: bytes | StateChange
    sort: Sort
    time_s: float

    def print_by(self, printer: Printer) -> Print:
        if isinstance(self.content, StateChange):
            return printer.of_state(self.content)
        return printer.of_message(self.source, self.dest, self.content)

    def fits(self, selector: Selector) -> bool:
        if isinstance(self.content, StateChange):
            return selects(selector, self.content)
        return selects_message(selector, self.source, self.dest, self.content)


def count_match(tally: Tally, layer: Layer) -> None:
    setattr(tally, layer, getattr(tally, layer) + 1)
