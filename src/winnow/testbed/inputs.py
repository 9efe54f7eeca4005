"""What each input does to the testbed. Drops and holds are the policy's business."""

from pathlib import Path
from typing import TypeVar

from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.workspace import empty_folder
from winnow.testbed.testbed import Testbed
from winnow.trace.scenarios.lines import Line

Member = TypeVar("Member")


def act(testbed: Testbed, line: Line) -> bool:
    """Applies a line whose replica is a number. False if it changed nothing."""
    network, now_s = testbed.network, testbed.now_s
    match line:
        case Line(do="link-down" | "link-up", a=int(one_end), b=int(other_end)):
            return network.set_link(one_end, other_end, line.do == "link-up", now_s)
        case Line(do="switch-down" | "switch-up", switch=int(switch)):
            return _set_switch(testbed, switch, line.do == "switch-up")
        case Line(do="port-down" | "port-up", switch=int(switch), port=int(port)):
            return network.set_edge_port(switch, port, line.do == "port-up", now_s)
        case Line(do="controller-crash", replica=int(replica)):
            return bool(testbed.supervisor.crash(replica, line.process))
        case Line(do="controller-start", replica=int(replica)):
            return testbed.supervisor.start(replica, line.process)
        case Line(do="controller-pause" | "controller-resume", replica=int(replica)):
            is_pause = line.do == "controller-pause"
            return testbed.supervisor.set_paused(replica, line.process, is_pause)
        case Line(do="partition" | "channel-slow", replica=int(replica)):
            has_nothing_to_cut = (
                line.peer == replica and len(testbed.machines[replica].members) == 1
            )
            return not has_nothing_to_cut and testbed.exchange.conditions.impose(line)
        case Line(do="heal" | "channel-restore"):
            return testbed.exchange.conditions.lift(line)
        case Line(do="channel-down" | "channel-up", switch=int(switch), replica=int(replica)):
            return _set_channel(testbed, switch, replica, line.do == "channel-up")
        case Line(do="channel-reset", switch=int(switch), replica=int(replica)):
            return _reset_channel(testbed, switch, replica)
        case Line(do="channel-reset"):
            return testbed.proxy.reset(line)
        case Line(do="host-move", host=str(host), switch=int(switch), port=int(port)):
            return network.move_host(host, switch, port, now_s)
        case Line(do="host-send", host=str(host), to=str(addressee)):
            return network.host_send(host, addressee, now_s)
    return True


def finish(testbed: Testbed, line: Line) -> None:
    """The part of an input that takes time, and so comes after its record."""
    if line.do == "controller-wipe" and isinstance(line.replica, int):
        _wipe(testbed, testbed.machines[line.replica], line.process)
    if line.do == "run" and isinstance(line.replica, int):
        process = testbed.run_command(line.replica, line.command)
        if process.exit_status != 0:
            testbed.failed_commands += 1
            last_words = process.tail[-1] if process.tail else "no output"
            testbed.recording.warn(f"`{' '.join(line.command)}` {process.ending}: {last_words}")


def _wipe(testbed: Testbed, machine: Machine, process: str | None) -> None:
    """What was down stays down, so that its `controller-start` still has something to do."""
    killed = testbed.supervisor.crash(machine.number, process)
    members = machine.named(process)
    for member in members:
        member.await_end()
        empty_folder(Path(member.placeholders["data_dir"]))
    # The shared folder goes only with all that share it.
    is_whole = len(members) == len(machine.members)
    if is_whole:
        empty_folder(Path(machine.main.placeholders["state_dir"]))
    testbed.prepare(machine, None if is_whole else process)
    for member in killed:
        member.is_due = True
    testbed.tend()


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
    changed = _set_member(testbed.cut_channels, (switch, replica), not is_up)
    if is_up:
        testbed.connect(switch, replica)
    else:
        testbed.control_ports[replica].cut(switch)
    return changed


def _set_member(members: set[Member], member: Member, is_in: bool) -> bool:
    changed = (member in members) != is_in
    if is_in:
        members.add(member)
    else:
        members.discard(member)
    return changed
