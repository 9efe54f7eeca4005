"""Makes switches carry out their writes in another order, where no barrier lies between. No I/O.

    sent:          delete all, add A, add B, barrier, add C
    carried out:   add B, add A, delete all, barrier, add C

The writes of entries that come over one connection within a moment form a *batch*, which is carried
out backwards. That swaps every two of them, and leaves nothing to chance. Any other message ends
the batch, as a barrier must. The testbed and the diagnosis of a trace both use this one rule.
"""

from typing import Generic, NamedTuple, TypeVar

from winnow.protocols.southbound import ENTRY_WRITES, type_of
from winnow.trace.scenarios.lines import Line

_BATCH_S = 0.005

Item = TypeVar("Item")  # whatever the caller needs to deliver a message later
Connection = tuple[int, int]  # a switch and a replica


class _Batch(NamedTuple, Generic[Item]):
    due_s: float
    items: list[Item]


class Reordering(Generic[Item]):
    """The methods that return items give those that are to be carried out now, in that order."""

    def __init__(self) -> None:
        self.switches: set[int] = set()
        self.batches: dict[Connection, _Batch[Item]] = {}

    def follow(self, line: Line) -> bool:
        """Takes an input, and returns whether it has begun or ended a switch's reordering."""
        is_due = "switch-in-order" if line.switch in self.switches else "switch-reorder"
        if line.do != is_due or line.switch is None:
            return False
        self.switches ^= {line.switch}
        return True

    def take(self, connection: Connection, message: bytes, item: Item, now_s: float) -> list[Item]:
        if connection[0] not in self.switches or type_of(message) not in ENTRY_WRITES:
            return [*self.end_batch(connection), item]
        self.batches.setdefault(connection, _Batch(now_s + _BATCH_S, [])).items.append(item)
        return []

    def end_batch(self, connection: Connection) -> list[Item]:
        return self.batches.pop(connection).items[::-1] if connection in self.batches else []

    def take_due(self, now_s: float) -> list[Item]:
        due = [connection for connection, batch in self.batches.items() if batch.due_s <= now_s]
        return [item for connection in due for item in self.end_batch(connection)]
