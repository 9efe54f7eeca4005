"""The record of one strong fault, and of the recorded inputs that it is built on."""

from msgspec import Struct
from msgspec.structs import replace

from winnow.replay.attempt import Extra, Subsequence
from winnow.replay.graph import Edge, sorted_edges
from winnow.trace.scenarios.lines import Line


class Rewrite(Struct, frozen=True):
    name: str  # of the rule and its form, for benchmarks
    inputs: tuple[int, ...]  # the recorded ones that it needs, in their order
    extras: tuple[Extra, ...] = ()
    edges: tuple[Edge, ...] = ()
    lines: tuple[tuple[int, Line], ...] = ()  # these go in instead of the recorded ones
    replaces: tuple[int, ...] = ()  # the recorded inputs that brought the accident
    # It hits one replica, and nothing outside shows which one now has the part that matters.
    is_at_one_replica: bool = False

    @property
    def alone(self) -> Subsequence:
        """The shortest trace that has this fault."""
        return self.applied_to(Subsequence((), orderings=()))

    @property
    def new_lines(self) -> list[Line]:
        return [*(line for _, line in self.lines), *(each.line for each in self.extras)]

    def applied_to(self, body: Subsequence) -> Subsequence:
        inputs = set(body.inputs).difference(self.replaces).union(self.inputs)
        return replace(
            body,
            inputs=tuple(sorted(inputs)),
            rewrites=tuple(sorted((dict(body.rewrites) | dict(self.lines)).items())),
            added=sorted_edges((*body.added, *self.edges)),
            extras=(*body.extras, *self.extras),
        )


def after(number: int, *lines: Line) -> tuple[Extra, ...]:
    """New lines that follow this recorded input."""
    return tuple(Extra(number, line, is_after=True) for line in lines)
