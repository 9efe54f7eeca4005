"""Runs the commands with which a target checks its own invariants, and says who has a vote.

Such a check takes time, and may disturb the controller. So it runs only after a group of inputs,
once the network is quiet and every other invariant holds. One that fails is tried again for as long
as `grace` lasts, which is the time that the controller gets to mend a violation.
"""

import re
import shlex
from collections.abc import Callable
from functools import partial

from winnow.testbed.testbed import Testbed
from winnow.trace.errors import InvariantError
from winnow.trace.targets.declarations import ONCE, DeclaredInvariant
from winnow.trace.violation import Violation, Witness

_TRIES_PER_GRACE = 8
_NO_ANSWER = "no answer"
_CANNOT_BE_RUN = (126, 127)  # the exit statuses with which a shell says so
# Words with a digit are left out when two failures are compared, since the same fault may show
# other ids, ports or folders in another run.
_NUMBERED = re.compile(r"[\w./-]*\d[\w-]*")


def ask_for_voters(testbed: Testbed) -> list[frozenset[int]]:
    """Runs the target's `members` command, and returns the voting replicas of each cluster.

    The command is not run while no fault is in force, since all replicas are then healthy and it
    does not matter who votes. If it fails, the result is a cluster that can have no majority, so
    that no invariant is judged, and the run has no verdict.
    """
    command = testbed.target.check.members
    if not command or testbed.is_whole():
        return []
    context = testbed.judge.context(testbed.machines[0])
    process = testbed.judge.ask(partial(testbed.run_command, 0, command, context=context))
    if process is None:
        return [frozenset()]
    if process.exit_status != 0:
        testbed.recording.warn(f"`members` {process.ending}, so no majority was counted on")
        return [frozenset()]
    lines = (line.replace(",", " ").split() for line in process.log)
    return [frozenset(map(int, words)) for words in lines if "".join(words).isdecimal()]


def collect(testbed: Testbed) -> None:
    """Runs the target's `collect` command on each machine, if the run keeps evidence.

    The run has ended, so a crash that comes meanwhile is no part of it.
    """
    command, crash = testbed.target.check.collect, testbed.crash
    if not (command and testbed.evidence):
        return
    for number in (each.number for each in testbed.evidence.machines):
        testbed.crash = None
        process = testbed.run_command(number, command)
        ending = "was stopped by a crash" if testbed.crash else process.ending
        kept = f"its last {len(process.log):,} of {process.fresh_lines:,} lines are above"
        for line in (*process.log, f"[`collect` {ending}, and {kept}]"):
            testbed.evidence.note_collected(number, line)
    testbed.crash = crash


def check_commands(
    testbed: Testbed, elapsed_s: Callable[[], float], grace_s: float
) -> Violation | str | None:
    """Checks each invariant that the target file gives as a command, and returns the first
    violation, if there is one. If a command failed and could not be tried again, it says so.

    `grace_s` is the time that the controller gets to mend a violation, and `elapsed_s` tells how
    much of it has been used so far.
    """
    own_grace_s = testbed.target.check.grace_s
    for invariant in (each for each in testbed.target.check.declared if each.command):
        # However late in the settle it first fails, the controller gets half of `grace` to mend it.
        deadline_s = max(grace_s, elapsed_s() + own_grace_s / 2)
        while not testbed.crash and testbed.may_judge(invariant):
            began_s = elapsed_s()
            testbed.commands_tried.add(invariant.name)
            run = partial(_try_everywhere, testbed, invariant, elapsed_s, deadline_s)
            failure = testbed.judge.ask(run, invariant.retry)
            if failure is None:
                break
            witness, has_hung = failure
            if not invariant.retry or began_s >= deadline_s or has_hung:
                return testbed.crash or Violation(invariant.name, (witness,))
            testbed.run_until(lambda: False, own_grace_s / _TRIES_PER_GRACE)
            may_retry = testbed.run_until(partial(testbed.may_judge, invariant), own_grace_s)
            if not (may_retry or testbed.crash):
                return f'"{invariant.name}" failed, and then lacked the replicas that it needs'
    return testbed.crash


def _try_everywhere(
    testbed: Testbed,
    invariant: DeclaredInvariant,
    elapsed_s: Callable[[], float],
    deadline_s: float,
) -> tuple[Witness, bool] | None:
    """The first failure of an invariant's command, if any, and whether the command hung."""
    machines = testbed.answerable_for(invariant)
    for machine in machines[:1] if invariant.on == ONCE else machines:
        # However late it begins, a command that takes less than `grace` is not taken to hang.
        limit_s = max(deadline_s, elapsed_s() + testbed.target.check.grace_s)
        is_overdue = partial(_has_reached, elapsed_s, limit_s)
        context = testbed.judge.context(testbed.machines[machine], invariant.name)
        process = testbed.run_command(machine, invariant.command, is_overdue, context)
        if process.exit_status == 0:
            continue
        said = next((line for line in reversed(process.tail) if line.strip()), "")
        if process.exit_status in _CANNOT_BE_RUN:
            words = shlex.join(invariant.command)
            raise InvariantError(f'invariant "{invariant.name}": `{words}` cannot be run: {said}')
        for line in process.tail:  # its last line says what is wrong, and the others may say more
            output = f"{invariant.name}: {line}"
            testbed.recording.add_output(testbed.exchange.now_us, machine, output)
        where = "" if invariant.on == ONCE else f" at replica {machine}"
        text = f"Its command {process.ending}{where}: {said or 'no output'}"
        place = _NO_ANSWER if process.exit_status is None else _NUMBERED.sub("#", said)
        return Witness("command", place, text), process.exit_status is None
    return None


def _has_reached(elapsed_s: Callable[[], float], limit_s: float) -> bool:
    return elapsed_s() >= limit_s
