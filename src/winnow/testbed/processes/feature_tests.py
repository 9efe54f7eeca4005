"""Tells a child that dies of a fault on purpose from one that has crashed.

A program may try an instruction or a system call in a child, to learn whether this machine has it.
It does so as it starts, whatever has happened before, and needs the child no more afterwards:

    a child dies of SIGILL, and then the controller listens         a feature test
    the same, at the same place, when it is started again           a feature test
    a child dies only when it is started again                      a crash, perhaps over its files
    a child dies, and the same command is run in its place          a crash under a supervisor
    a child dies once the controller has come up                    a crash

If the machine has *refused* an instruction or a call, the death is never held against the build. It
is a feature test in the first start, whatever follows. Otherwise the run has no verdict.
"""

import signal

from winnow.testbed.processes.member import Member
from winnow.testbed.system.deaths import Death
from winnow.testbed.system.unwinder import birth_of
from winnow.trace.stacks import compare_stacks

_MOST_IN_A_START = 16  # a supervisor may go on trying for ever


class FeatureTests:
    def __init__(self) -> None:
        self.is_first_start = True  # until the first input
        self._known: dict[str, list[Death]] = {}  # by the name of the target's process

    def may_be_one(self, member: Member, death: Death) -> bool:
        """Takes a death that has come before the process has come up."""
        assert member.process
        is_read = death.birth and death.stack and death.stack.frames
        is_one_too_many = len(member.process.deaths.excused) >= _MOST_IN_A_START
        if not is_read or is_one_too_many or death.status == -signal.SIGABRT:
            return False
        known = self._known.setdefault(member.id.name, [])
        if self.is_first_start:
            known.append(death)
        alike = (each for each in known if each.status == death.status)
        # The next build of an upgrade may be stripped, and the place is then not known.
        return any(compare_stacks(it.stack, death.stack) in ("same", "cannot tell") for it in alike)

    @staticmethod
    def replaced(member: Member) -> list[Death]:
        """Those of its excused deaths whose command a younger process is running now."""
        assert member.process
        excused = member.process.deaths.excused
        living = [*filter(None, map(birth_of, member.pids()))] if excused else []
        return [
            death
            for death in excused
            if death.birth
            and not death.is_refusal
            and any(it[0] == death.birth[0] and it > death.birth for it in living)
        ]
