"""Failing runs that are written by hand, with real writes, on two leaves and two spines.

h1 - 3 - 1 - 4 - h3       at first, frames for h3 go over spine 1
      \\_ 2 _/
"""

from msgspec.structs import replace

from tests.fabric.messages import apply, flow_mod, message, output, role_request
from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.record import Diagnosis
from winnow.trace import events
from winnow.trace.events import NO_CAUSE, Fate, Input, Message, Trace
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.violation import Violation, Witness

DOWN, UP = Line("link-down", a=1, b=3), Line("link-up", a=1, b=3)
ELSEWHERE = Line("link-down", a=2, b=4)
OVER_THE_LINK, ROUND_IT = 1, 2  # ports of switch 3
MASTER, SLAVE = 2, 3
_ROLE_REPLY = 25


class Run:
    def __init__(self, master: int | None = 0) -> None:
        self._master = master
        self.records: list[events.Record] = []
        self._now_us = self._inputs = 0
        self._last_failure: int | None = None
        for switch, port in ((1, 2), (2, 2), (3, OVER_THE_LINK), (4, 3)):
            self.records += [events.Connection(0, switch, replica, True) for replica in (0, 1)]
            self.role(switch, replica=0).write(port, switch)
        self.log("root", "s1").log("root", "s1", replica=1).settle()

    def wait(self, seconds: float) -> "Run":
        self._now_us += round(1e6 * seconds)
        return self

    def do(self, *lines: Line) -> "Run":
        for line in lines:
            self.records.append(
                Input(self.wait(0.002)._now_us, self._inputs, line, self._master, True)
            )
            self._last_failure = self._inputs if line == DOWN else self._last_failure
            self._inputs += 1
        return self

    def send(self, source: int, dest: int, data: bytes, fate: Fate = Fate.DELIVERED) -> "Run":
        self.records.append(Message(self.wait(0.002)._now_us, source, dest, data, NO_CAUSE, fate))
        return self

    def write(self, port: int, switch: int = 3, replica: int = 0, hard_s: int = 0) -> "Run":
        return self.send(
            ~replica, switch, flow_mod(instructions=apply(output(port)), hard_s=hard_s)
        )

    def held_for(self, seconds: float) -> "Run":
        held = len(self.send(~0, ~1, b"update\n", Fate.HELD).records) - 1
        self.records.append(events.Outcome(self.wait(seconds)._now_us, held, Fate.DELIVERED))
        return self

    def role(self, switch: int, replica: int, generation: int = 1, role: int = MASTER) -> "Run":
        request = role_request(role, generation)
        self.send(~replica, switch, request)
        return self.send(switch, ~replica, message(_ROLE_REPLY, request[8:]))

    def lose_role_request(self, switch: int) -> "Run":
        self.do(Line("drop", selector=Selector(switch, type="ROLE_REQUEST")))
        self.send(~0, switch, role_request(MASTER, 1), Fate.LOST)
        self.records.append(events.Caught(self._now_us, self._inputs - 1, len(self.records) - 1))
        return self

    def hang_up(self, switch: int) -> "Run":
        self.records.append(events.Connection(self._now_us, switch, 0, False))
        return self

    def say(self, condition: str, link: str = "3<->1") -> "Run":
        groups = (("link", link), ("condition", condition))
        self.records.append(events.StateChange(self._now_us, 0, "link", groups, NO_CAUSE))
        return self

    def log(self, state: str, *values: str, replica: int = 0) -> "Run":
        groups = tuple(("value", each) for each in values)
        self.records.append(events.StateChange(self._now_us, replica, state, groups, NO_CAUSE))
        return self

    def settle(self) -> "Run":
        self.records.append(events.Settle(self.wait(0.02)._now_us, SETTLE, self._now_us, 0))
        return self

    def trace(self, witness: Witness, invariant: str = "blackhole") -> Trace:
        self.wait(2).settle()
        header = events.Header(
            "0" * 32, "record", 0, Target("c", (), 3), load_topology("leaf-spine:4")
        )
        violation = Violation(invariant, (witness,), self._inputs - 1)
        summary = events.Summary(0, self._inputs, self._now_us / 1e6, 0.1, 0.02, violation)
        return Trace(header, self.records, summary)

    def ending_in(self, witness: Witness, invariant: str = "blackhole") -> Diagnosis:
        diagnosis = diagnose(self.trace(witness, invariant))
        assert diagnosis is not None
        return diagnosis

    def on_the_dead_link(self) -> Diagnosis:
        witness = Witness("dead-link", "link 1-3", "", ("h1", "h3"))
        return self.ending_in(replace(witness, made_by=self._last_failure))


def after_a_failure() -> Run:
    """The link is down, and the controller has routed round it."""
    return Run().do(DOWN).write(ROUND_IT).settle()
