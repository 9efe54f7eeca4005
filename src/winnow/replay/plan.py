"""What a replay is to do: the kept lines in their order, and the orderings that bind them.

There are four kinds of ordering. Each has an id that depends only on the original trace.

    Pause   a line waits for some time
    Await   a line waits for an event that came before it
    Fence   what had not yet been delivered when an input went in is held until it is in
    Race    a message waits for the one from another sender that reached its receiver first

Replicas have their recorded numbers here. parts.py translates.
"""

from typing import Literal

from msgspec import Struct

from winnow.replay.fingerprints import Lore, Print, Sort
from winnow.trace.events import Node
from winnow.trace.lines import Line, Selector
from winnow.trace.violation import Violation

# The attachment of a replay's log that holds its Plan, as MessagePack.
PLAN = "plan"

Layer = Literal["exact", "masked", "by_type"]


class Known(Struct, frozen=True):
    """A recorded event, with the rest of its wave, since controllers shuffle within one."""

    sort: Sort
    exact: frozenset[int]
    masked: frozenset[int]
    # The masked prints of that type's other waves nearby: events that are known not to be it.
    others: frozenset[int] = frozenset()

    def layer_of(self, live: Print) -> Layer | None:
        if live.exact in self.exact:
            return "exact"
        if live.masked in self.masked:
            return "masked"
        return None if live.masked in self.others else "by_type"


class Pause(Struct, frozen=True):
    id: int
    seconds: float


class Await(Struct, frozen=True):
    id: int
    event: Known
    selector: Selector
    # The line's own `after`, so `selector` must match. Otherwise any event of the type will do.
    is_trigger: bool
    # No pruned input can have caused it, so it is a surprise if it does not come.
    is_sure: bool
    recorded_s: float  # how long the recording waited
    timeout_s: float  # on the idle clock
    waves: int = 1  # it was in this wave of its type, counted from the line before
    is_first: bool = False  # of its type in its burst, so it cannot have come too early
    then_s: float = 0.0  # the line went in this long after it
    speaker: int | None = None  # the replica that sent it
    # It began a frame's way from switch to switch through the controller, and that way had ended.
    runs_its_course: bool = False


class Fence(Struct, frozen=True):
    id: int
    passing: frozenset[Sort]  # the sorts of event that had been seen when the input went in
    # What came next in the recording, of all that a scenario can name, and on how many channels.
    next_up: Selector | None = None
    channels: int = 1


class Race(Struct, frozen=True):
    id: int
    dest: Node
    source: Node
    type: str
    first_source: Node
    first_type: str
    is_timed: bool  # a timer sent the first, so an idle sender does not mean that it won't come


class Victim(Struct, frozen=True):
    """The message that a drop or a hold caught."""

    event: Known
    source: Node
    dest: Node
    has_rivals: bool  # others of its wave fit the selector too


class Stage(Struct, frozen=True):
    """One line of the original. A pruned line stays, with no `line`, if its waiting does."""

    line: Line | None
    number: int | None = None  # of an input
    master_before: int | None = None  # as its waiting began
    master: int | None = None
    gap_s: float = 0.0  # since the kept input before
    pause: Pause | None = None
    awaits: tuple[Await, ...] = ()
    fence: Fence | None = None
    victim: Victim | None = None
    races: tuple[Race, ...] = ()  # among the messages that follow it
    turns: tuple[int, ...] = ()  # the switches whose reports of its frame are read one by one


class Ending(Struct, frozen=True):
    """How long a timer may still be running, if the stages are over and no violation has come."""

    after_last_input_s: float = 0.0
    # Inputs, each with the time from it to the violation in the recording.
    after_inputs_s: dict[int, float] = {}


class Plan(Struct, frozen=True):
    lore: Lore
    quiet_s: float
    stages: tuple[Stage, ...]
    ending: Ending
    violation: Violation | None
    ordering_ids: tuple[int, ...]  # of all that are in force, though some may have nothing to do
    gaps: int = 0
    # Whether the recording shows that the master only changes when an input disturbs it.
    has_steady_master: bool = False
    # If each replica has a fixed share of the switches, the one that began with the largest.
    home_master: int | None = None
