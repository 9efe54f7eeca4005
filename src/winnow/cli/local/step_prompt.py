"""The interactive prompt of `winnow replay --step`, at which the user can inspect the network
before each input.
"""

import os
import select
import sys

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
  replicas       the ids of all processes, for a debugger, and who is master
  log REPLICA    the end of a replica's output
  quit"""


class StepPrompt:
    """The prompt of `winnow replay --step`, which answers the user's commands while the replay is
    stopped. It is called again and again until the user says to go on.
    """

    def __init__(self) -> None:
        self._stop: Stop | None = None
        self._typed = b""

    def __call__(self, stop: Stop) -> Stride | None:
        if stop is not self._stop:
            if self._stop is None:
                note(f"The controller keeps running while the replay is stopped.\n{_HELP}")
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
        note("\n".join(_answer(line.split(), stop.run.testbed)))
        _ask()
        return None

    def _next_line(self) -> str | None:
        if b"\n" not in self._typed and select.select([sys.stdin], [], [], 0)[0]:
            self._typed += os.read(sys.stdin.fileno(), 4096) or b"continue\n"
        if b"\n" not in self._typed:
            return None
        line, _, self._typed = self._typed.partition(b"\n")
        return line.decode(errors="replace").strip()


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
    return ["There is no such command, switch, host or replica.", _HELP]


def _flow_line(flow: Flow) -> str:
    match = ",".join(map("=".join, flow.match.items())) or "any"
    return f"  table={flow.table} priority={flow.priority} match={match} actions={flow.actions}"


def _process_line(testbed: Testbed, member: Member) -> str:
    if not member.is_alive:
        return f"  {member}: not running"
    pids, number = " ".join(map(str, member.pids())), member.id.machine
    leads = testbed.network.leading_replica() == number and member is testbed.machines[number].main
    return f"  {member}: pid {pids}{', the master' * leads}{', paused' * member.is_paused}"
