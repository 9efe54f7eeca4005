"""A target's own inputs and invariants: its `[[input]]` and `[[invariant]]` tables.

    [[input]]
    name = "deny"
    arguments = { service = [22, 23] }
    command = ["acl", "add", "{host}", "{to}", "{service}"]
    undo = ["acl", "remove", "{host}", "{to}", "{service}"]
    reach = [{ from = "{host}", to = "{to}", traffic = "tcp:{service}", expect = "block" }]

The fuzzer draws `service` from its list, and `host` and `to` from the topology, and makes this line
of a scenario:

    {"do": "apply", "name": "deny", "host": "h1", "to": "h3", "with": {"service": "23"}}

Hosts, switches and replicas go into the line's usual fields, so replaying and minimizing treat them
as they do those of any other input. The `reach` rule is part of the input. So if minimizing leaves
the change of configuration out, the hosts are no longer expected to be blocked either.
"""

from typing import Annotated, Literal

from msgspec import Struct

from winnow.trace.flaws import FINITE, limited
from winnow.trace.scenarios.lines import Action, Line
from winnow.trace.targets.placeholders import fill_in, placeholders_in
from winnow.trace.targets.processes import Command
from winnow.trace.targets.reach import ReachRule

# Where a command runs. It may also be a name under [machines].
ONCE, ON_A_REPLICA, ON_EVERY_REPLICA = "cluster", "replica", "every-replica"
# Placeholders that are drawn from the topology, each named as the field of Line that holds it.
FROM_TOPOLOGY = ("host", "to", "switch")


class DeclaredInput(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    name: str
    command: Command
    undo: tuple[str, ...] = ()
    arguments: dict[str, tuple[str | int, ...]] = {}
    on: str = ONCE
    reach: tuple[ReachRule, ...] = ()  # in force from the command until its undo
    # How often the fuzzer chooses this input, compared with the other inputs of the target.
    weight: Annotated[float, limited("is no weight (use 0 or more)", ge=0, le=FINITE)] = 1.0
    refusable: bool = False  # a correct controller may make its command fail every time

    @property
    def action(self) -> Action:
        return "apply" if self.undo else "invoke"

    @property
    def fields(self) -> tuple[str, ...]:
        """Which of `host`, `to`, `switch` and `replica` a scenario must give when it uses this
        input. The first three are needed if its commands or rules mention them, and `replica` if it
        runs on one chosen machine.
        """
        rules = (text for rule in self.reach for text in (rule.sender, rule.to))
        used = {
            name for text in (*self.command, *self.undo, *rules) for name in placeholders_in(text)
        }
        drawn = tuple(name for name in FROM_TOPOLOGY if name in used - self.arguments.keys())
        return drawn if self.on in (ONCE, ON_EVERY_REPLICA) else (*drawn, "replica")

    def command_for(self, line: Line) -> tuple[str, ...]:
        words = self.undo if line.do == "undo" else self.command
        return tuple(fill_in(word, _values(line)) for word in words)

    def can_carry_out(self, line: Line) -> bool:
        """Whether a line that was recorded with another build gives all that this command needs."""
        words = self.undo if line.do == "undo" else self.command
        used = {name for word in words for name in placeholders_in(word)}
        drawn = used & {*FROM_TOPOLOGY, *self.arguments}
        has_its_place = ("replica" in self.fields) == (line.replica is not None)
        return bool(words) and has_its_place and drawn <= _values(line).keys()

    def rules_for(self, line: Line) -> tuple[ReachRule, ...]:
        values = _values(line)
        rules = []
        for rule in self.reach:
            sender, to = fill_in(rule.sender, values), fill_in(rule.to, values)
            traffic = rule.traffic and fill_in(rule.traffic, values)
            rules.append(ReachRule(sender=sender, to=to, traffic=traffic, expect=rule.expect))
        return tuple(rules)


class DeclaredInvariant(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """An invariant that the target file defines for itself.

    It has either a `command` that must succeed, or a `state`: a pattern of log lines, whose values
    are compared between replicas.
    """

    name: str
    # Which replicas must be healthy for the invariant to be checked at all.
    needs: Literal["majority", "uncut-majority", "all"] = "majority"
    command: tuple[str, ...] = ()  # must exit with 0
    on: str = ONCE
    # The latest values of this state must be the same at all replicas, or differ between any two.
    state: str = ""
    must: Literal["agree", "differ"] = "agree"
    per: tuple[str, ...] = ()  # values are compared only if these groups of the pattern are equal
    # A value counts only if these groups of the pattern have these texts.
    where: dict[str, str] = {}
    retry: bool = True  # False for a command that mends what it finds, and would pass next time


def _values(line: Line) -> dict[str, str]:
    drawn = [(name, getattr(line, name)) for name in FROM_TOPOLOGY]
    given = (*drawn, *(line.arguments or ()))
    return {name: str(value) for name, value in given if value is not None}
