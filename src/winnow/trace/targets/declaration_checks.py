"""Checks the `[[input]]` and `[[invariant]]` tables, with which a target file defines inputs and
invariants of its own. It also checks each use of such an input in a scenario.
"""

import re

from winnow.trace.flaws import FlawError, Keys, check_choice, claim_name, listing
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.declarations import (
    FROM_TOPOLOGY,
    ON_A_REPLICA,
    ON_EVERY_REPLICA,
    ONCE,
    DeclaredInput,
    DeclaredInvariant,
)
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import PLACEHOLDERS, fill_in
from winnow.trace.targets.process_tables import own_placeholders
from winnow.trace.targets.reach import check_traffic
from winnow.trace.targets.target import INVARIANTS, Target


def check_declarations(target: Target) -> None:
    names: set[str] = set()
    for index, declared in enumerate(target.inputs):
        claim_name(declared.name, names, ("input", index, "name"))
        _check_input(declared, target, ("input", index))
    # Users' targets had these names first.
    names = set(INVARIANTS) - {"exception", "hitless", *([] if target.gnmi else ["intent"])}
    for index, invariant in enumerate(target.check.declared):
        claim_name(invariant.name, names, ("invariant", index, "name"))
        _check_invariant(invariant, target, ("invariant", index))


def declaration_of(line: Line, target: Target) -> DeclaredInput:
    """Finds the target file's `[[input]]` table for a step of a scenario that uses such an input.

    Raises FlawError unless the step gives exactly the hosts, switch, replica and arguments which
    that input needs.
    """
    by_name = {each.name: each for each in target.inputs}
    check_choice(line.name or "", by_name, "the target has no [[input]] {}")
    declared = by_name[line.name or ""]
    if (line.do == "invoke") != (declared.action == "invoke"):
        has = "an" if declared.undo else "no"
        raise FlawError((), f'"{line.name}" has {has} `undo` (use "do": "{declared.action}")')
    given = {name for name in (*FROM_TOPOLOGY, "replica") if getattr(line, name) is not None}
    arguments = dict(line.arguments or ())
    if given != set(declared.fields) or arguments.keys() != declared.arguments.keys():
        needed = [f'"{name}"' for name in declared.fields]
        needed += [f'"{name}" under "with"' for name in declared.arguments]
        raise FlawError((), f'"{line.name}" takes {listing(needed) if needed else "nothing more"}')
    if isinstance(line.replica, int) and line.replica not in machines_for(declared.on, target):
        raise FlawError((), f'"{line.name}" runs on a {declared.on}, and {line.replica} is none')
    for rule in declared.rules_for(line):
        check_traffic(rule.traffic, ())
    return declared


def machines_for(on: str, target: Target) -> list[int]:
    """The numbers of the machines on which a command from the target file may run.

    `on` is that command's setting, and names either the replicas or a group under `[machines]`.
    """
    group = "" if on in (ONCE, ON_A_REPLICA, ON_EVERY_REPLICA) else on
    return [number for number, each in enumerate(Layout(target).groups) if each == group]


def _check_input(declared: DeclaredInput, target: Target, keys: Keys) -> None:
    places = [ONCE, ON_A_REPLICA, ON_EVERY_REPLICA, *target.machines]
    check_choice(declared.on, places, "nothing runs on {}", (*keys, "on"))
    taken = {*PLACEHOLDERS, *own_placeholders(target)}
    for name, values in declared.arguments.items():
        claim_name(name, taken, (*keys, "arguments"))
        if not values:
            raise FlawError((*keys, "arguments"), f'"{name}" has no values (list some)')
    first = {name: str(values[0]) for name, values in declared.arguments.items()}
    draws = [first | {name: str(each)} for name in first for each in declared.arguments[name]]
    for rule in declared.reach:
        for draw in (first, *draws):
            check_traffic(rule.traffic and fill_in(rule.traffic, draw), (*keys, "reach"))


def _check_invariant(invariant: DeclaredInvariant, target: Target, keys: Keys) -> None:
    if bool(invariant.command) == bool(invariant.state):
        raise FlawError((*keys, "name"), "an invariant needs either a `command` or a `state`")
    places = [ONCE, ON_EVERY_REPLICA, *target.machines]
    check_choice(invariant.on, places, "nothing runs on {}", (*keys, "on"))
    if not invariant.state:
        return
    states = [each.name for each in target.states]
    check_choice(invariant.state, states, "there is no state {}", (*keys, "state"))
    patterns = [each.pattern for each in target.states if each.name == invariant.state]
    groups = {name for pattern in patterns for name in re.compile(pattern).groupindex}
    for name in (*invariant.per, *invariant.where):
        if name not in groups:
            raise FlawError(keys, f'its pattern has no group "{name}" (add (?P<{name}>...) to it)')
    if invariant.must == "agree" and groups <= {*invariant.per, *invariant.where}:
        raise FlawError(keys, "its pattern has no named group left to agree on (add one)")
