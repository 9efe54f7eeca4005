"""A broken invariant, with the evidence for it."""

from msgspec import Struct

from winnow.trace.scenarios.lines import Line


class Hop(Struct, frozen=True, array_like=True):
    switch: int
    in_port: int


class Witness(Struct, frozen=True, omit_defaults=True):
    """One way in which the invariant is broken."""

    # How it goes wrong, in a word that does not depend on the place: "dead-link", "no-entry".
    kind: str
    # Where: "link 7-9", "switch 7", "port 7:3". For a crash, the error with its numbers masked.
    place: str
    text: str  # one sentence for a person
    hosts: tuple[str, ...] = ()  # the sender, the addressee, and any other host that was reached
    path: tuple[Hop, ...] = ()
    entry: str = ""  # the offending flow entry
    addressees: tuple[str, ...] = ()  # all whose frames go wrong in this way, up to a bound
    # The input that failed the dead link or switch, or that plugged the reached host in.
    made_by: int | None = None
    # Faults had kept the controller from hearing where its addressees are.
    is_unheard: bool = False
    is_heard_by_minority: bool = False  # if so: only a replica that was cut off did hear


class Violation(Struct, frozen=True, omit_defaults=True):
    invariant: str
    witnesses: tuple[Witness, ...]  # at least one; one for each kind and place, up to a bound
    # The number of the last input before it was judged; None if no input had gone in.
    after_input: int | None = None
    since_input: int | None = None  # the first input of that one's burst
    suspects: tuple[str, ...] = ()  # the switches that the burst's inputs named, as places


def fault_made_by(line: Line) -> tuple[str, str] | None:
    """The kind and place of a witness that can only come about through this input."""
    if line.do == "link-down" and line.a is not None and line.b is not None:
        return "dead-link", f"link {min(line.a, line.b)}-{max(line.a, line.b)}"
    if line.do == "switch-down":
        return "dead-switch", f"switch {line.switch}"
    return ("leak", f"port {line.switch}:{line.port}") if line.do == "host-move" else None
