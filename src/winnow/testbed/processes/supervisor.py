"""Starts, pauses and kills the target's processes, and notices when one exits by itself."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

from winnow.testbed.processes.feature_tests import FeatureTests
from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.member import Member
from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.system.deaths import Death


@dataclass(eq=False)
class Supervisor:
    """Starts, pauses and kills the controller's processes.

    Its methods take the number of a machine, such as a replica, and the name of one process on it,
    or None for all of them.
    """

    machines: list[Machine]
    on_starting: Callable[[Member], None]  # is called once its last life has quite ended
    on_started: Callable[[Member], None]
    on_killed: Callable[[list[Member]], None]
    on_exit: Callable[[Member], None]  # is called for a process that has exited by itself
    is_sought: Callable[[Member, Death], bool]  # whether a child's end is the crash of a replay
    has_come_up: Callable[[ProcessId], bool]
    judge_server: Callable[[Member, int], bool]  # whether its exit with this status is a crash

    def __post_init__(self) -> None:
        self.members = [each for machine in self.machines for each in machine.members.values()]
        self.warnings: dict[str, None] = {}  # of the faults that were not taken for crashes
        self.doubt = ""  # says so if one of those may have been a crash
        self._feature_tests = FeatureTests()
        self._starting: set[Member] = set()  # that had not come up at the last look

    def start(self, machine: int, process: str | None = None) -> bool:
        """Starts the named process, or all of a machine's, if down. Returns whether any was down.

        When a whole machine starts, each process waits until those in its `needs` are ready. A
        single named process does not wait, since starting without them is worth testing.
        """
        down = [each for each in self.machines[machine].named(process) if not each.is_alive]
        if process is None:
            down = [each for each in down if not each.is_due]
        self.start_together(down, heeds_needs=not process)
        return bool(down)

    def start_together(self, members: list[Member], *, heeds_needs: bool = True) -> None:
        """All that can start now are announced before the first does, since that one may call the
        last before Winnow has got round to it.
        """

        def may_start(member: Member) -> bool:
            return not heeds_needs or self.machines[member.id.machine].may_start(member)

        for member in members:
            member.is_due, member.is_paused = True, False
        for member in (announced := list(filter(may_start, members))):
            self._announce(member)
        for member in filter(may_start, members):
            if member not in announced:  # what it needs was ready as soon as it had started
                self._announce(member)
            member.start()
            self._starting.add(member)
            self.on_started(member)

    def _announce(self, member: Member) -> None:
        member.await_end()  # until then, the old process may hold the ports
        self.on_starting(member)

    def crash(self, machine: int, process: str | None = None) -> list[Member]:
        """Kills processes, or keeps them from starting if they were about to. Returns those
        processes.
        """
        up = [each for each in self.machines[machine].named(process) if each.is_wanted]
        for member in up:
            member.kill()
        self.on_killed(up)
        return up

    def set_paused(self, machine: int, process: str | None, paused: bool) -> bool:
        changes = [each.set_paused(paused) for each in self.machines[machine].named(process)]
        return any(changes)

    def tend(self, now_s: float) -> None:
        for member in self.members:
            self._note_deaths(member)
            member.read_logs()
            if member in self._starting and self.has_come_up(member.id):
                self._note_come_up(member)
            if member.has_exited and member.is_stopping:
                self.crash(*member.id)
            elif member.has_exited:
                member.kill()
                self.on_exit(member)
            elif member.readiness.missing and member.is_running:
                member.readiness.look(now_s)
            elif self._can_start(member):
                self.start_together([member])

    def _note_come_up(self, member: Member) -> None:
        assert member.process
        member.process.read_news()  # of the deaths that came before
        self._note_deaths(member)
        self._starting.remove(member)
        if not self._feature_tests.is_first_start:  # at which a supervisor may try until it works
            member.find_servers(is_settled=False)
        for death in self._feature_tests.replaced(member):
            member.process.deaths.excused.remove(death)
            if member.process.ends_with_any_death and member.process.exit_status is None:
                member.process.end_with(death.status)
            self._judge(member, death)

    def _can_start(self, member: Member) -> bool:
        return member.is_due and self.machines[member.id.machine].may_start(member)

    def _note_deaths(self, member: Member) -> None:
        if not (process := member.process) or not process.deaths.has_news:
            return
        endings = [Death(status, None) for status in dict.fromkeys(process.deaths.failures)]
        process.deaths.failures.clear()
        if process.deaths.dying:
            process.see_deaths_out(partial(self._may_excuse, member))
            endings += process.deaths.counted[-1:]
            for death in process.deaths.excused:
                self._warn_of(member, death)
        if (status := process.deaths.of_a_server) is not None and process.exit_status is None:
            process.read_output()
            member.read_logs()
            if self.judge_server(member, status):
                process.see_its_server_out(status)
            else:
                process.deaths.of_a_server = None
                process.let_servers_go()
        for death in endings:
            self._judge(member, death)

    def _may_excuse(self, member: Member, death: Death) -> bool:
        if member in self._starting and self._feature_tests.may_be_one(member, death):
            return True
        recorded, how = member.around.options.recorded_crash, f"signal {-death.status}"
        if not death.is_refusal or (recorded and recorded.witnesses[0].kind == how):
            return False
        if member.process and member.process.ends_with_any_death:
            self.doubt = (
                f"a process of {member} died of {how} {death.stack}, and Winnow cannot tell "
                "whether it has crashed or only tried a feature of this machine (try that before "
                "`ready`)"
            )
        return True

    def _judge(self, member: Member, death: Death) -> None:
        process = member.process
        assert process
        if process.exit_status is None and member.is_alive and self.is_sought(member, death):
            process.end_with(death.status)
        elif death.stack and not process.ends_with_any_death:
            self._warn_of(member, death)

    def _warn_of(self, member: Member, death: Death) -> None:
        how = f"signal {-death.status}" if death.status < 0 else "a fault"
        self.warnings[f"a process of {member} died of {how} {death.stack}".rstrip()] = None

    def note_settled(self) -> None:
        for member in self.members:
            if member not in self._starting:
                member.find_servers(is_settled=True)

    def mark_logs(self) -> None:
        """Notes that a group of inputs begins, which all that has been logged so far is before."""
        self._feature_tests.is_first_start = False
        for member in self.members:
            if member.process:
                member.process.fresh_lines = 0

    def unready(self) -> Iterator[Member]:
        """Yields the processes that are starting, or waiting to start, and are not ready yet."""
        for member in self.members:
            if member.is_wanted and not (member.is_paused or member.is_ready):
                yield member
