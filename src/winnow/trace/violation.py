"""The records that describe a violated invariant, and the evidence for it."""

from msgspec import Struct

from winnow.trace.scenarios.kinds import plain_kind_of
from winnow.trace.scenarios.lines import Line
from winnow.trace.stacks import CallStack
from winnow.trace.targets.target import AT_ONCE, HITLESS

# The kinds of witness whose place is made of the controller's own words, which may be random.
NAMED_BY_WORDS = frozenset(("uncaught", "forbidden-line", "disagree", "clash"))
# In such a place, this comes before the words that its name leaves out. Stored ones may lack those.
BEFORE_DETAIL = ": in full, "


class Hop(Struct, frozen=True, array_like=True):
    switch: int
    in_port: int


class Words(Struct, frozen=True, omit_defaults=True):
    """What a process died of, in the form in which crashes are compared (see crashes.py)."""

    names: str  # its last errors, masked, each with the function that raised it
    process: str = ""  # its name, if the target has several
    is_stale: bool = False  # the process lived on after them for a while, so they may be harmless
    is_cut: bool = False  # an older trace has kept so little of the log that there may be more
    # If it chose to end: the last lines that it had never said before, masked, the latest first.
    new_lines: tuple[str, ...] = ()
    said: str = ""  # if so, a short hash of each different line near its log's end, likewise
    loose_lines: tuple[str, ...] = ()  # the new lines that cannot name the crash by coming last
    buried: str = ""  # one hash of all the new lines that lie too deep to be among those


class LastWords(Words, frozen=True, omit_defaults=True):
    """Adds the evidence of crash_names.py, and what it takes to compare a crash with one that an
    earlier version has recorded.
    """

    is_unfolded: bool = False  # padded and structured lines were read, which such a version did not
    folded: Words | None = None  # what it would have read, if that differs
    declared: str | None = None  # its name by the target's `crash_name`; "" if no line matched that
    noise: tuple[str, ...] = ()  # its lines with a star for each word that is known to be random
    # A hash of each line that the controller is known to live through. An earlier version has None.
    remarks: str | None = None
    absent: tuple[str, ...] = ()  # the recorded lines among those that merely never came back
    stack: CallStack | None = None  # if it died of a fault. An earlier version read none
    assertion: str = ""  # then the line, masked, in which it said that one had failed
    # The function of Python's in which a fault came. A stored trace may name one of any language.
    interrupted: str = ""
    recursion: tuple[str, ...] = ()  # of an exception: the functions that filled the stack
    uncaught: str = ""  # the type and place of the exception for which its runtime has ended it


class Witness(Struct, frozen=True, omit_defaults=True):
    """One way in which an invariant is broken, such as frames that are lost at one switch."""

    # What goes wrong, in a word that does not name the place, such as "dead-link" or "no-entry".
    kind: str
    # Where: "link 7-9", "switch 7", "port 7:3". For a crash, the error with its numbers masked.
    place: str
    text: str  # one sentence for a person
    hosts: tuple[str, ...] = ()  # the sender, the addressee, and any other host that was reached
    path: tuple[Hop, ...] = ()
    entry: str = ""  # the offending flow entry
    addressees: tuple[str, ...] = ()  # all whose frames go wrong in this way, up to a bound
    # The number of the input that took the dead link or switch down, or that moved the reached
    # host.
    made_by: int | None = None
    # The controller cannot have heard that the addressees, or the sender, had moved.
    is_unheard: bool = False
    is_heard_by_minority: bool = False  # only a replica that was cut off heard of the move
    is_unreported: bool = False  # the switch was connected, but its tables did not report the move
    last_words: LastWords | None = None  # of a crash
    is_real: bool = False  # a host really sent the frame, so the tables alone may not show the harm
    # In a replay: the recorded harm, if the same mistake did this one (replay/elsewhere.py).
    stands_for: str = ""
    patterns: tuple[str, ...] = ()  # of a forbidden line: those under `never` that match it
    # Of the kinds in NAMED_BY_WORDS: the place as stored traces that lack this field have it.
    coarse_place: str | None = None


class Violation(Struct, frozen=True, omit_defaults=True):
    invariant: str
    witnesses: tuple[Witness, ...]  # one for each kind and place; at least 1, and at most 32
    # The number of the last input before it was judged; None if no input had gone in.
    after_input: int | None = None
    since_input: int | None = None  # the first input since the settle before that one
    suspects: tuple[str, ...] = ()  # the switches that those inputs named, each as in "switch 7"

    @property
    def came_at_once(self) -> bool:
        """Whether it ended its run when it happened, with no `grace`."""
        is_real_leak = self.invariant == "isolation" and self.witnesses[0].is_real
        return self.invariant in (*AT_ONCE, HITLESS) or is_real_leak


def fault_made_by(line: Line) -> tuple[str, str] | None:
    """The kind and place of a violation that only this input can bring about, or None.

    For example, frames can be sent onto a dead link 7-9 only after an input took that link down.
    """
    if plain_kind_of(line) == "link-down" and line.a is not None and line.b is not None:
        return "dead-link", f"link {min(line.a, line.b)}-{max(line.a, line.b)}"
    if plain_kind_of(line) == "switch-down":
        return "dead-switch", f"switch {line.switch}"
    return ("leak", f"port {line.switch}:{line.port}") if line.do == "host-move" else None
