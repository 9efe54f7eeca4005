"""The record of one strong fault, and of the recorded inputs that it is built on."""

from msgspec import Struct
from msgspec.structs import replace

from winnow.replay.attempt import Extra, Subsequence
from winnow.replay.graph import START, Edge, sorted_edges
from winnow.trace.scenarios.lines import Line, Part


class Rewrite(Struct, frozen=True):
    name: str  # of the rule and its form, for benchmarks
    inputs: tuple[int, ...]  # the recorded ones that it needs, in their order
    extras: tuple[Extra, ...] = ()
    edges: tuple[Edge, ...] = ()
    lines: tuple[tuple[int, Line], ...] = ()  # these go in instead of the recorded ones
    replaces: tuple[int, ...] = ()  # the recorded inputs that brought the accident
    # It hits one replica, and nothing outside shows which one now has the part that matters.
    is_at_one_replica: bool = False
    part: Part | None = None  # which replica it hits, if the replicas share the switches

    @property
    def alone(self) -> Subsequence:
        """The shortest trace that has this fault."""
        return self.applied_to(Subsequence((), orderings=()))

    @property
    def new_lines(self) -> list[Line]:
        return [*(line for _, line in self.lines), *(each.line for each in self.extras)]

    def applied_to(self, body: Subsequence) -> Subsequence:
        inputs = set(body.inputs).difference(self.replaces).union(self.inputs)
        opening = [Extra(START, Line("settle", part=self.part))] if self.part else []
        return replace(
            body,
            inputs=tuple(sorted(inputs)),
            rewrites=tuple(sorted((dict(body.rewrites) | dict(self.lines)).items())),
            added=sorted_edges((*body.added, *self.edges)),
            extras=(*opening, *body.extras, *self.extras),
        )


def before(number: int, *lines: Line) -> tuple[Extra, ...]:
    """New lines that go just before this recorded input."""
    return tuple(Extra(number, line) for line in lines)


def after(number: int, *lines: Line) -> tuple[Extra, ...]:
    """New lines that follow this recorded input."""
    return tuple(Extra(number, line, is_after=True) for line in lines)


def without(extras: tuple[Extra, ...], index: int) -> tuple[Extra, ...]:
    """Leaves one new line out, and keeps the timing of those that follow the same input.

    The next takes over its wait, and the one before it the messages that it held back.
    """
    gone, kept = extras[index], list(extras)
    for at, each in enumerate(extras):
        if at == index or (each.beside, each.is_after) != (gone.beside, gone.is_after):
            continue
        orderings = [
            replace(it, since=it.since - (at - it.since <= index < at))
            for it in each.line.orderings
        ]
        if at == index - 1:
            orderings += (
                replace(it, since=it.since - 1) for it in gone.line.orderings if it.since > 1
            )
        wait_s = each.line.wait_s + gone.line.wait_s * (at == index + 1)
        kept[at] = replace(each, line=replace(each.line, wait_s=wait_s, orderings=tuple(orderings)))
    return (*kept[:index], *kept[index + 1 :])
