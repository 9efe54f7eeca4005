"""Judges the invariants that are commands.

They take time, and may disturb the controller. So they run only once a settle has found the network
quiet and all else sound. One that fails is tried again for as long as `grace` lasts.
"""

import re
import shlex
from collections.abc import Callable

from winnow.testbed.testbed import Testbed
from winnow.trace.errors import BadInputError
from winnow.trace.targets.declaration_checks import machines_for
from winnow.trace.targets.declarations import ONCE, DeclaredInvariant
from winnow.trace.violation import Violation, Witness

_TRIES_PER_GRACE = 8
_CANNOT_BE_RUN = (126, 127)  # as a shell has it
# Another run may well meet the same fault with other numbers, and in another folder.
_NUMBERED = re.compile(r"[\w./-]*\d[\w-]*")


def check_commands(
    testbed: Testbed, elapsed_s: Callable[[], float], grace_s: float
) -> Violation | None:
    """`elapsed_s` tells how much of the settle's `grace_s` has been used."""
    own_grace_s = testbed.target.check.grace_s
    for invariant in testbed.target.check.declared:
        if not invariant.command:
            continue
        # Like any violation that shows late, it gets half of `grace` at least.
        deadline_s = max(grace_s, elapsed_s() + own_grace_s / 2)
        while not testbed.crash and testbed.may_judge(invariant):
            began_s = elapsed_s()
            limit_s = max(deadline_s, began_s + own_grace_s / 2)
            witness = _try_everywhere(testbed, invariant, elapsed_s, limit_s)
            if witness is None:
                break
            if not invariant.retry or began_s >= deadline_s or elapsed_s() >= limit_s:
                return testbed.crash or Violation(invariant.name, (witness,))
            testbed.run_until(lambda: False, own_grace_s / _TRIES_PER_GRACE)
    return testbed.crash


def _try_everywhere(
    testbed: Testbed, invariant: DeclaredInvariant, elapsed_s: Callable[[], float], limit_s: float
) -> Witness | None:
    machines = list(filter(testbed.is_in_service, machines_for(invariant.on, testbed.target)))
    for machine in machines[:1] if invariant.on == ONCE else machines:
        process = testbed.run_command(machine, invariant.command, lambda: elapsed_s() >= limit_s)
        if process.exit_status == 0:
            continue
        said = next((line for line in reversed(process.tail) if line.strip()), "")
        if process.exit_status in _CANNOT_BE_RUN:
            words = shlex.join(invariant.command)
            raise BadInputError(f'invariant "{invariant.name}": `{words}` cannot be run: {said}')
        for line in process.tail:  # its last line says what is wrong, and the others may say more
            output = f"{invariant.name}: {line}"
            testbed.recording.add_output(testbed.exchange.now_us, machine, output)
        where = "" if invariant.on == ONCE else f" at replica {machine}"
        text = f"Its command {process.ending}{where}: {said or 'no output'}"
        place = "no answer" if process.exit_status is None else _NUMBERED.sub("#", said)
        return Witness("command", place, text)
    return None
