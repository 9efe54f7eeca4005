"""A target's own inputs and invariants: its `[[input]]` and `[[invariant]]` tables.

    [[input]]
    name = "deny"
    arguments = { service = [22, 23] }
    command = ["acl", "add", "{host}", "{to}", "{service}"]
    undo = ["acl", "remove", "{host}", "{to}", "{service}"]
    reach = [{ from = "{host}", to = "{to}", traffic = "tcp:{service}", expect = "block" }]

The fuzzer draws `service` from its list, and `host` and `to` from the topology, and makes the line

    {"do": "apply", "name": "deny", "host": "h1", "to": "h3", "with": {"service": "23"}}

Hosts, switches and replicas go into the line's usual fields, so replay and the search treat them
as they do those of any other input. The rule is part of the input, so a search that leaves the
change of configuration out leaves out the change in what is expected too.
"""

from typing import Literal

from msgspec import Struct

from winnow.trace.scenarios.lines import Action, Line
from winnow.trace.targets.placeholders import fill_in, placeholders_in
from winnow.trace.targets.reach import ReachRule

# Where a command runs. It may also be a name under [machines].
ONCE, ON_A_REPLICA, ON_EVERY_REPLICA = "cluster", "replica", "every-replica"
# Placeholders that are drawn from the topology, each named as the field of Line that holds it.
FROM_TOPOLOGY = ("host", "to", "switch")


class DeclaredInput(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    name: str
    command: tuple[str, ...]
    undo: tuple[str, ...] = ()
    arguments: dict[str, tuple[str | int, ...]] = {}
    on: str = ONCE
    reach: tuple[ReachRule, ...] = ()  # in force from the command until its undo
    weight: float = 1.0  # against the target's other inputs

    @property
    def action(self) -> Action:
        return "apply" if self.undo else "invoke"

    @property
    def fields(self) -> tuple[str, ...]:
        """Those of Line that it needs, beside `name` and `arguments`."""
        rules = (text for rule in self.reach for text in (rule.sender, rule.to))
        used = {
            name for text in (*self.command, *self.undo, *rules) for name in placeholders_in(text)
        }
        drawn = tuple(name for name in FROM_TOPOLOGY if name in used - self.arguments.keys())
        return drawn if self.on in (ONCE, ON_EVERY_REPLICA) else (*drawn, "replica")

    def command_for(self, line: Line) -> tuple[str, ...]:
        words = self.undo if line.do == "undo" else self.command
        return tuple(fill_in(word, _values(line)) for word in words)

    def rules_for(self, line: Line) -> tuple[ReachRule, ...]:
        values = _values(line)
        return tuple(
            ReachRule(
                sender=fill_in(rule.sender, values),
                to=fill_in(rule.to, values),
                traffic=rule.traffic and fill_in(rule.traffic, values),
                expect=rule.expect,
            )
            for rule in self.reach
        )


class DeclaredInvariant(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Has either a `command` or a `state`."""

    name: str
    # What must be healthy for it to be judged.
    needs: Literal["majority", "uncut-majority", "all"] = "majority"
    command: tuple[str, ...] = ()  # must exit with 0
    on: str = ONCE
    # The latest values of this state must be the same at all replicas, or differ between any two.
    state: str = ""
    must: Literal["agree", "differ"] = "agree"
    per: tuple[str, ...] = ()  # the pattern's groups that say what a value is about
    where: dict[str, str] = {}  # only values with these groups count
    retry: bool = True  # False for a command that mends what it finds, and would pass next time


def _values(line: Line) -> dict[str, str]:
    drawn = {
        name: str(value) for name in FROM_TOPOLOGY if (value := getattr(line, name)) is not None
    }
    return drawn | dict(line.arguments or ())
