"""Checks a target's own inputs and invariants, and the lines that name such an input."""

import math
import re
from collections.abc import Iterator

from winnow.trace.flaws import FlawError, Keys, listing, suggestion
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

_NAME = re.compile(r"[A-Za-z][\w-]{0,63}")


def declared_texts(target: Target) -> Iterator[tuple[Keys, str]]:
    """Every word of their commands, with only the target's general placeholders left in it."""
    for index, declared in enumerate(target.inputs):
        blanks = dict.fromkeys((*declared.arguments, *FROM_TOPOLOGY), "")
        for key, words in (("command", declared.command), ("undo", declared.undo)):
            yield from ((("input", index, key), fill_in(word, blanks)) for word in words)
        for values in declared.arguments.values():
            yield from ((("input", index, "arguments"), str(value)) for value in values)
    for index, invariant in enumerate(target.check.declared):
        yield from ((("invariant", index, "command"), word) for word in invariant.command)


def check_declarations(target: Target) -> None:
    names: set[str] = set()
    for index, declared in enumerate(target.inputs):
        _claim_name(declared.name, names, ("input", index, "name"))
        _check_input(declared, target, ("input", index))
    names = set(INVARIANTS)
    for index, invariant in enumerate(target.check.declared):
        _claim_name(invariant.name, names, ("invariant", index, "name"))
        _check_invariant(invariant, target, ("invariant", index))


def declaration_of(line: Line, target: Target) -> DeclaredInput:
    """Raises FlawError unless the line says all that its input needs, and no more."""
    by_name = {each.name: each for each in target.inputs}
    if line.name not in by_name:
        remedy = suggestion(line.name or "", by_name) if by_name else "declare it"
        raise FlawError((), f'the target has no [[input]] "{line.name}" ({remedy})')
    declared = by_name[line.name]
    if (line.do == "invoke") != (declared.action == "invoke"):
        has = "an" if declared.undo else "no"
        raise FlawError((), f'"{line.name}" has {has} `undo` (use "do": "{declared.action}")')
    given = {name for name in (*FROM_TOPOLOGY, "replica") if getattr(line, name) is not None}
    if (
        given != set(declared.fields)
        or dict(line.arguments or ()).keys() != declared.arguments.keys()
    ):
        needed = [f'"{name}"' for name in declared.fields]
        needed += [f'"{name}" under "with"' for name in declared.arguments]
        raise FlawError((), f'"{line.name}" takes {listing(needed) if needed else "nothing more"}')
    if isinstance(line.replica, int) and line.replica not in machines_for(declared.on, target):
        raise FlawError((), f'"{line.name}" runs on a {declared.on}, and {line.replica} is none')
    for rule in declared.rules_for(line):
        if rule.traffic is not None:
            check_traffic(rule.traffic, ())
    return declared


def machines_for(on: str, target: Target) -> list[int]:
    """Those on which a command may run."""
    group = "" if on in (ONCE, ON_A_REPLICA, ON_EVERY_REPLICA) else on
    return [number for number, each in enumerate(Layout(target).groups) if each == group]


def _claim_name(name: str, taken: set[str], keys: Keys) -> None:
    if not _NAME.fullmatch(name) or name in taken:
        raise FlawError(keys, f'"{name}" is taken, or no plain word (choose another name)')
    taken.add(name)


def _check_place(on: str, places: list[str], keys: Keys) -> None:
    if on not in places:
        raise FlawError((*keys, "on"), f'nothing runs on "{on}" ({suggestion(on, places)})')


def _check_input(declared: DeclaredInput, target: Target, keys: Keys) -> None:
    if not declared.command:
        raise FlawError((*keys, "command"), "the command is empty (list the program)")
    _check_place(declared.on, [ONCE, ON_A_REPLICA, ON_EVERY_REPLICA, *target.machines], keys)
    if not 0 <= declared.weight < math.inf:
        raise FlawError((*keys, "weight"), "use a weight of 0 or more")
    taken = {*PLACEHOLDERS, *own_placeholders(target)}
    for name, values in declared.arguments.items():
        _claim_name(name, taken, (*keys, "arguments"))
        if not values:
            raise FlawError((*keys, "arguments"), f'"{name}" has no values (list some)')
    first = {name: str(values[0]) for name, values in declared.arguments.items()}
    draws = [first | {name: str(each)} for name in first for each in declared.arguments[name]]
    for rule in declared.reach:
        for draw in (first, *draws) if rule.traffic is not None else ():
            check_traffic(fill_in(rule.traffic or "", draw), (*keys, "reach"))


def _check_invariant(invariant: DeclaredInvariant, target: Target, keys: Keys) -> None:
    if bool(invariant.command) == bool(invariant.state):
        raise FlawError((*keys, "name"), "an invariant needs either a `command` or a `state`")
    _check_place(invariant.on, [ONCE, ON_EVERY_REPLICA, *target.machines], keys)
    if not invariant.state:
        return
    patterns = [each.pattern for each in target.states if each.name == invariant.state]
    if not patterns:
        remedy = suggestion(invariant.state, [each.name for each in target.states])
        raise FlawError((*keys, "state"), f'there is no state "{invariant.state}" ({remedy})')
    groups = {name for pattern in patterns for name in re.compile(pattern).groupindex}
    for name in (*invariant.per, *invariant.where):
        if name not in groups:
            raise FlawError(keys, f'its pattern has no group "{name}" (add (?P<{name}>...) to it)')
    if invariant.must == "agree" and groups <= {*invariant.per, *invariant.where}:
        raise FlawError(keys, "its pattern has no named group left to agree on (add one)")
