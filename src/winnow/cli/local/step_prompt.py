"""The interactive prompt of `winnow replay --step`, at which the user can inspect the network
before each input.
"""

import os
import select
import sys

from winnow.cli.local.step_shell import Shell
from winnow.cli.local.summary import verdict_lines
from winnow.cli.output import note
from winnow.fabric.view import Flow, NetworkView
from winnow.replay.stepping import Stop, Stride
from winnow.testbed.processes.member import Member
from winnow.testbed.testbed import Testbed
from winnow.trace.words import describe_line

_STRIDES: dict[str, Stride] = {"": "input", "next": "input", "burst": "burst", "continue": "end"}
_LOG_LINES = 20
_HELP = """\
  Enter, next    put the input in
  burst          put in all up to the next settle, with no stop
  continue       go on to the end
  tables SWITCH  list a switch's flow entries
  path FROM TO   follow a frame from one host to another
  replicas       the ids of all processes, and who is master
  log MACHINE    the end of a machine's output
  shell MACHINE[:PROCESS] [COMMAND]
                 run a command there, or open a shell
  quit"""


class StepPrompt:
    """The prompt of `winnow replay --step`, which answers the user's commands while the replay is
    stopped. It is called again and again until the user says to go on.
    """

    def __init__(self) -> None:
        self._stop: Stop | None = None
        self._typed = b""
        self._shell: Shell | None = None

    def __call__(self, stop: Stop) -> Stride | None:
        if self._shell:
            if not self._shell.is_over():
                return None
            self._shell = None
            _ask()
        if stop is not self._stop:
            if self._stop is None:
                note(f"{_greeting(stop)}\n{_HELP}")
            self._stop = stop
            note("\n".join(_heading(stop)))
            _ask()
        line = self._next_line()
        if line is None:
            return None
        if line == "quit":
            raise KeyboardInterrupt
        if line in _STRIDES:
            return _STRIDES[line]
        word, place, command = [*line.split(maxsplit=2), "", ""][:3]
        if word != "shell" or not (member := _member_at(place, stop.run.testbed)):
            note("\n".join(_answer(line.split(), stop.run.testbed)))
        elif command or sys.stdin.isatty():
            self._shell = Shell(member, command)
            stop.run.testbed.resources.callback(self._shell.close)
            return None
        else:
            note(f"A shell needs a terminal (give a command, as in `shell {place} ls`).")
        _ask()
        return None

    def _next_line(self) -> str | None:
        if b"\n" not in self._typed and select.select([sys.stdin], [], [], 0)[0]:
            self._typed += os.read(sys.stdin.fileno(), 4096) or b"continue\n"
        if b"\n" not in self._typed:
            return None
        line, _, self._typed = self._typed.partition(b"\n")
        return line.decode(errors="replace").strip()


def _greeting(stop: Stop) -> str:
    testbed = stop.run.testbed
    if stop.do_clocks_wait:
        return "All clocks stand still at a stop. For a debugger, begin again with --debug MACHINE."
    if not testbed.options.untraced:
        return "The controller keeps running while the replay is stopped."
    machine, name = testbed.options.untraced
    member = testbed.machines[machine].members[name]
    pid = " or ".join(map(str, member.pids())) or "PID"
    how = f"`gdb -p {pid}` or `dlv attach {pid}`"
    how = f"`jdb -attach 127.0.0.1:{stop.java_port}`" if stop.java_port else how
    return (
        f"Attach to {member} with {how}, set breakpoints, and let it run. Then go on here.\n"
        "The other processes' clocks wait whenever the debugger holds it."
    )


def _member_at(place: str, testbed: Testbed) -> Member | None:
    number, _, name = place.partition(":")
    if node := testbed.target.nodes.get(number):
        number = str(node.switch)
    machine = next((it for it in testbed.machines if str(it.number) == number), None)
    if not (machine and machine.members):
        return None
    return machine.members.get(name) if name else machine.main


def _ask() -> None:
    print("step> ", end="" if sys.stdin.isatty() else "\n", file=sys.stderr, flush=True)


def _heading(stop: Stop) -> list[str]:
    if not stop.upcoming:
        return [
            "",
            "The run is over, and the controller is still up.",
            *verdict_lines(stop.run.summary()),
        ]
    first, *racing = (f"input {cue.number}: {describe_line(cue.line)}" for cue in stop.upcoming)
    return ["", f"Next is {first}", *(f"  and, in a race with it, {each}" for each in racing)]


def _answer(words: list[str], testbed: Testbed) -> list[str]:
    view = NetworkView(testbed.network)
    match words:
        case ["tables", switch] if switch in map(str, testbed.topology.switches):
            return [*map(_flow_line, view.tables(int(switch)))] or ["  It has no entries."]
        case ["path", sender, addressee] if {sender, addressee} <= view.hosts.keys():
            route = view.follow(sender, addressee)
            ends = [
                *route.reached,
                *["a controller"] * route.to_controller,
                *["a loop"] * route.loops,
            ]
            hops = " > ".join(f"{hop.switch}:{hop.in_port}" for hop in route.hops)
            return [f"  {hops}, and it reaches {', '.join(ends) or 'nobody'}"]
        case ["replicas"]:
            return [_process_line(testbed, each) for each in testbed.supervisor.members]
        case ["log", number] if number in map(str, range(len(testbed.machines))):
            return testbed.machines[int(number)].log_tail.splitlines()[-_LOG_LINES:]
    return ["There is no such command, switch, host, machine or process.", _HELP]


def _flow_line(flow: Flow) -> str:
    match = ",".join(map("=".join, flow.match.items())) or "any"
    return f"  table={flow.table} priority={flow.priority} match={match} actions={flow.actions}"


def _process_line(testbed: Testbed, member: Member) -> str:
    if not member.is_alive:
        return f"  {member}: not running"
    pids, number = " ".join(map(str, member.pids())), member.id.machine
    leads = testbed.network.leading_replica() == number and member is testbed.machines[number].main
    return f"  {member}: pid {pids}{', the master' * leads}{', paused' * member.is_paused}"
