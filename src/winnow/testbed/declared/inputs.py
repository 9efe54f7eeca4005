"""Runs the commands of the inputs that a target declares, such as a change of policy.

Such an input may change which hosts should reach each other, so the checker is told of that too.
"""

from collections.abc import Hashable
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from winnow.testbed.testbed import Testbed
from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError
from winnow.trace.scenarios.kinds import subject_of
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.declaration_checks import declaration_of, machines_for
from winnow.trace.targets.declarations import ON_EVERY_REPLICA, ONCE, DeclaredInput
from winnow.trace.targets.layout import machines_in
from winnow.trace.targets.reach import ReachRule
from winnow.trace.words import describe_line


class _GivenInput(NamedTuple):
    name: str
    at_s: float
    own_copies: list[int]  # the machines that were each told of it, and need not tell the others


class DeclaredInputs:
    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._rules: dict[Hashable, tuple[ReachRule, ...]] = {}  # of inputs in force, oldest first
        self._given: dict[Hashable, _GivenInput] = {}
        self._wiped_s: dict[int, float] = {}  # when each machine last was

    def finish(self, line: Line) -> None:
        """Carries out an input if it is one that the target file defines, such as a change of
        policy. It is called for every input, because wiping a replica's folder may undo such
        changes.
        """
        if line.name is not None and self._testbed.can_have(line):
            self._carry_out(line)
        elif line.do == "controller-wipe" and isinstance(line.replica, int):
            self._note_wipe(line.replica)

    def _note_wipe(self, machine: int) -> None:
        """Stops judging the rules of each input whose only copy may have been wiped."""
        testbed, groups = self._testbed, self._testbed.layout.groups
        has_spread = testbed.referee.was_sound_after
        self._wiped_s[machine] = testbed.now_s
        fellows = [number for number, group in enumerate(groups) if group == groups[machine]]
        kept = [each for each in fellows if has_spread(self._wiped_s.get(each, -inf))]
        for subject, rules in self._rules.items():
            given = self._given[subject]
            is_safe = 2 * len(kept) > len(fellows) and has_spread(given.at_s)
            if machine in given.own_copies or not is_safe:
                self._rules[subject] = _in_doubt(rules)
                testbed.recording.warn(
                    f'a wipe may have undone the input "{given.name}", so its `reach` rules were '
                    "not judged until it was given again"
                )
        if self._rules:
            self._expect()

    def _carry_out(self, line: Line) -> None:
        """Runs the input's command, and updates which hosts are expected to reach each other.

        The command runs even if the input is already in force, since only the controller knows
        whether there is anything left to do.
        """
        testbed = self._testbed
        declared = self._declaration_of(line)
        if testbed.target.judging and not declared.can_carry_out(line):
            testbed.note_failed_command(f'the input "{line.name}" now takes other values')
            return
        has_failed, machines = False, self._machines(declared, line)
        for machine in machines:
            name, command = f'{line.do} "{line.name}"', declared.command_for(line)
            process = testbed.run_command_of(name, machine, command, declared.refusable)
            if process.exit_status != 0:
                has_failed = True
                ending = process.ending_and_last_line
                testbed.note_failed_command(f'{line.do} "{line.name}" {ending}')
        if rules := declared.rules_for(line):
            own_copies = [] if declared.on == ONCE else machines
            self._given[subject_of(line)] = _GivenInput(declared.name, testbed.now_s, own_copies)
            self._rules.pop(subject_of(line), None)
            if has_failed:  # perhaps half-way, or after the change was made
                self._rules[subject_of(line)] = _in_doubt(rules)
            elif line.do != "undo":
                self._rules[subject_of(line)] = rules
            self._expect()

    def _declaration_of(self, line: Line) -> DeclaredInput:
        target = self._testbed.target
        if target.judging:  # the line was made for the recorded table, which may differ
            for declared in (each for each in target.inputs if each.name == line.name):
                return declared
        try:
            return declaration_of(line, target)
        except FlawError as flaw:
            raise BadInputError(f"{describe_line(line)}: {flaw}") from flaw

    def _machines(self, declared: DeclaredInput, line: Line) -> list[int]:
        if isinstance(line.replica, int):
            return [line.replica]
        present = machines_in(self._testbed.target, self._testbed.topology)
        replicas = [it for it in machines_for(declared.on, self._testbed.target) if it in present]
        if declared.on == ON_EVERY_REPLICA:
            return replicas  # one that is down will read its configuration when it starts
        return [max(replicas, key=self._testbed.is_reachable)]

    def _expect(self) -> None:
        network = self._testbed.network
        latest_first = [rule for rules in reversed(self._rules.values()) for rule in rules]
        # A kind of traffic is still followed after its rule has gone, to see that it flows again.
        rules = (*latest_first, *self._testbed.target.check.reach)
        network.expect(rules, network.reachability.traffic)


def _in_doubt(rules: tuple[ReachRule, ...]) -> tuple[ReachRule, ...]:
    return tuple(replace(rule, expect="either") for rule in rules)
