"""Carries out each kind of input, such as a link failure or a crash, on the running network and
controller. `drop`, `hold` and `release` act on single messages, and are carried out in gate/.
"""

from math import inf
from pathlib import Path

from winnow.fabric.inputs import rewire
from winnow.testbed.errors import ControllerError
from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.member import Member
from winnow.testbed.processes.workspace import empty_folder
from winnow.testbed.settling.grace import GraceClock
from winnow.testbed.settling.settle import LONGEST_IN_GRACES
from winnow.testbed.testbed import Testbed
from winnow.trace.outcome import Reason
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Line


def act(testbed: Testbed, line: Line) -> bool:
    """Applies an input, such as a link failure.

    Any replica in it must be given by number, and not by a name such as "master". Returns False if
    it changed nothing.
    """
    if not testbed.can_have(line):
        return False
    goes_unseen = line.do == "clock-jump" and not testbed.clock.reaches_all_programs()
    if goes_unseen or (KINDS[line.do].needs_tracing and not testbed.clock.tracing):
        why = testbed.clock.obstacle or "this run does without it"
        raise ControllerError(
            f"{line.do} needs Winnow's timekeeper, but {why}", Reason.INPUT_FAILED
        )
    testbed.share_folders()
    testbed.full_disks.note_input(testbed.now_s)
    changed = testbed.referee.outages.across_input(line, lambda: _act(testbed, line))
    if changed:
        testbed.referee.note_input(line)
    return changed


def _act(testbed: Testbed, line: Line) -> bool:
    network, now_s = testbed.network, testbed.now_s
    match line:
        case Line(do="switch-down" | "switch-up", switch=int(switch)):
            return _set_switch(testbed, switch, line.do == "switch-up")
        case Line(do="switch-power-loss", switch=int(switch)):
            for port in testbed.control_ports:
                port.abandon(switch)
            return _set_switch(testbed, switch, False)
        case Line(do="switch-reorder" | "switch-in-order"):
            return testbed.exchange.reordering.follow(line)
        case Line(do="disk-full" | "disk-free", replica=int(replica)):
            return _set_disk(testbed, testbed.machines[replica].named(line.process), line)
        case Line(do="clock-jump" | "clock-restore", replica=int(replica)):
            owners = [member.id for member in testbed.machines[replica].named(None)]
            return testbed.clock.shift_time_of_day(owners, line.by_s)
        case Line(do="controller-crash", replica=int(replica)):
            return bool(testbed.supervisor.crash(replica, line.process))
        case Line(do="controller-stop", replica=int(replica)):
            return any(each.is_wanted for each in testbed.machines[replica].named(line.process))
        case Line(do="controller-start", replica=int(replica)):
            return testbed.supervisor.start(replica, line.process)
        case Line(do="controller-pause" | "controller-resume", replica=int(replica)):
            is_pause = line.do == "controller-pause"
            return testbed.supervisor.set_paused(replica, line.process, is_pause)
        case Line(do="partition" | "channel-slow", replica=int(replica)):
            is_alone = len(testbed.machines[replica].members) == 1  # so there is nothing within it
            return not (is_alone and line.peer == replica) and _change_conditions(testbed, line)
        case Line(do="heal" | "channel-restore"):
            return _change_conditions(testbed, line)
        case Line(do="channel-down" | "channel-up", switch=int(switch), replica=int(replica)):
            return _set_channel(testbed, switch, replica, line.do == "channel-up")
        case Line(do="channel-reset", switch=int(switch), replica=int(replica)):
            return _reset_channel(testbed, switch, replica)
        case Line(do="channel-reset"):
            return testbed.proxy.reset(line)
        case Line(do="host-send", host=str(host), to=str(addressee)):
            return network.host_send(host, addressee, now_s)
    return rewire(network, line, now_s) if KINDS[line.do].rewires else True


def finish(testbed: Testbed, line: Line) -> None:
    """Does the part of an input that takes time, such as running its command, after it is
    recorded.
    """
    if not testbed.can_have(line):
        return
    match line:
        case Line(do="controller-wipe", replica=int(replica)):
            _wipe(testbed, testbed.machines[replica], line.process)
        case Line(do="controller-stop", replica=int(replica)):
            _stop(testbed, testbed.machines[replica], line.process)
        case Line(do="controller-upgrade", replica=int(replica)):
            _stop(testbed, testbed.machines[replica], line.process)
            testbed.share_folders()
            testbed.machines[replica].upgrade(line.process)
            testbed.supervisor.start(replica, line.process)
            testbed.stir()
        case Line(do="run", replica=int(replica)):
            _run(testbed, replica, line.command)
        case Line(do="switch-up"):
            testbed.finish_booting()


def _stop(testbed: Testbed, machine: Machine, process: str | None) -> None:
    """Tells processes to end, and kills those that have not done so after `grace`."""
    members, grace_s = machine.named(process), testbed.target.check.grace_s
    for member in members:
        member.tell_to_stop()
    clock = GraceClock(testbed, LONGEST_IN_GRACES * grace_s)

    def is_over() -> bool:
        is_overdue = clock.elapsed_s() >= grace_s or clock.is_exhausted()
        return is_overdue or not any(each.is_alive for each in members)

    testbed.run_until(is_over, inf)
    testbed.supervisor.crash(machine.number, process)


def _run(testbed: Testbed, machine: int, command: tuple[str, ...]) -> None:
    words = " ".join(command)
    if judging := testbed.target.judging:
        command = dict(judging.commands).get(command, command)
    if not command:
        testbed.note_failed_command(f"it is not clear which command has replaced `{words}`")
    elif (process := testbed.run_command_of(f"`{words}`", machine, command)).exit_status != 0:
        testbed.note_failed_command(f"`{words}` {process.ending_and_last_line}")


def _wipe(testbed: Testbed, machine: Machine, process: str | None) -> None:
    """Kills processes, empties their folders and starts them again. A process that was already down
    stays down, so that a later `controller-start` still has something to start.
    """
    killed = testbed.supervisor.crash(machine.number, process)
    members = machine.named(process)
    for member in members:
        member.await_end()
        member.wipe()
    # The machine's state folder is emptied only if all the processes that share it are wiped.
    is_whole = len(members) == len(machine.members)
    if is_whole:
        empty_folder(Path(machine.main.placeholders["state_dir"]))
    testbed.prepare(machine, None if is_whole else process)
    for member in killed:
        member.is_due = True
    testbed.tend()


def _set_disk(testbed: Testbed, members: list[Member], line: Line) -> bool:
    if line.do == "disk-full":
        return testbed.full_disks.fill(members)
    for member in testbed.full_disks.members.intersection(members):
        for invariant in testbed.state_invariants if member.logs else ():
            invariant.forget(member.id)  # its log files may lack its latest states
    return testbed.full_disks.free(members, testbed.now_s)


def _change_conditions(testbed: Testbed, line: Line) -> bool:
    conditions = testbed.exchange.conditions
    is_fault = line.do in ("partition", "channel-slow")
    return conditions.impose(line) if is_fault else conditions.lift(line)


def _reset_channel(testbed: Testbed, switch: int, replica: int) -> bool:
    port = testbed.control_ports[replica]
    was_connected = port.is_connected(switch)
    if was_connected:
        port.hang_up(switch)
    return was_connected


def _set_switch(testbed: Testbed, switch: int, is_up: bool) -> bool:
    if not is_up:
        for port in testbed.control_ports:
            port.cut(switch)
    changed = testbed.network.set_switch(switch, is_up, testbed.now_s)
    for replica in testbed.replicas:
        testbed.connect(switch, replica.number)
    return changed


def _set_channel(testbed: Testbed, switch: int, replica: int, is_up: bool) -> bool:
    was_cut = (switch, replica) in testbed.cut_channels
    if is_up:
        testbed.cut_channels.discard((switch, replica))
        testbed.connect(switch, replica)
    else:
        testbed.cut_channels.add((switch, replica))
        testbed.control_ports[replica].cut(switch)
    return was_cut == is_up
