"""Starts, pauses and kills the target's processes, and notices when one exits by itself."""

from collections.abc import Callable, Iterator

from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.member import Member


class Supervisor:
    """In each call, a `process` of None means all the processes of that machine."""

    def __init__(
        self,
        machines: list[Machine],
        on_started: Callable[[Member], None],
        on_killed: Callable[[list[Member]], None],
        on_exit: Callable[[Member], None],
    ) -> None:
        self.machines = machines
        self.members = [member for machine in machines for member in machine.members.values()]
        self._on_started = on_started
        self._on_killed = on_killed
        self._on_exit = on_exit

    def start(self, machine: int, process: str | None = None) -> bool:
        """A process that is named starts at once, whatever it needs: that is worth testing too."""
        down = [each for each in self.machines[machine].named(process) if not each.is_alive]
        if process is None:
            down = [each for each in down if not each.is_due]
        for member in down:
            member.is_due, member.is_paused = True, False
            if process or self.machines[machine].may_start(member):
                self._start(member)
        return bool(down)

    def _start(self, member: Member) -> None:
        member.start()
        self._on_started(member)

    def crash(self, machine: int, process: str | None = None) -> list[Member]:
        """Those that it killed, or kept from starting."""
        up = [
            each for each in self.machines[machine].named(process) if each.is_alive or each.is_due
        ]
        for member in up:
            member.kill()
        self._on_killed(up)
        return up

    def set_paused(self, machine: int, process: str | None, paused: bool) -> bool:
        changes = [each.set_paused(paused) for each in self.machines[machine].named(process)]
        return any(changes)

    def tend(self, now_s: float) -> None:
        for member in self.members:
            member.read_logs()
            if member.has_exited:
                member.kill()
                self._on_exit(member)
            elif member.readiness.missing and member.is_running:
                member.readiness.look(now_s)
            elif member.is_due and self.machines[member.id.machine].may_start(member):
                self._start(member)

    def unready(self) -> Iterator[Member]:
        """Those that are on their way up."""
        for member in self.members:
            if (member.is_alive or member.is_due) and not (member.is_paused or member.is_ready):
                yield member
