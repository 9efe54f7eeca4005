"""What the switches and the checker cost for a recorded run, with no controller and no sockets.

    python -m bench.switches_alone TRACE...

It hands each recorded message to its switch, and checks the invariants at each recorded settle.
The work is the same each time, so two builds can be compared on a busy machine. Each figure is the
least of three tries.
"""

import gc
import sys
import time
from pathlib import Path

from winnow.fabric.checking.invariants import Checker
from winnow.fabric.network import Network
from winnow.trace.events import Connection, Fate, Input, Message, Outcome, Record, Settle, Trace
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import Line


def apply(network: Network, trace: Trace, record: Record) -> None:
    now_s = record.time_us / 1e6
    match record:
        case Message(fate=Fate.DELIVERED) | Outcome(fate=Fate.DELIVERED):
            sent = trace.records[record.message] if isinstance(record, Outcome) else record
            if isinstance(sent, Message) and sent.dest >= 0:
                network.receive(sent.dest, ~sent.source, sent.data, now_s)
                network.outbox.clear()
        case Connection():
            change = network.connect if record.is_open else network.disconnect
            change(record.switch, record.replica)
        case Input(line=Line(do="link-up" | "link-down" as do, a=int(one), b=int(other))):
            network.set_link(one, other, do == "link-up", now_s)
        case Input(line=Line(do="switch-up" | "switch-down" as do, switch=int(switch))):
            network.set_switch(switch, do == "switch-up", now_s)
        case Input(line=Line(do="host-move", host=str(host), switch=int(switch), port=int(port))):
            network.move_host(host, switch, port, now_s)


def costs_s(trace: Trace) -> tuple[float, float, float]:
    """The CPU time of the switches, of the first check, and of all later checks."""
    target, began_s = trace.header.target, time.process_time()
    network = Network(trace.header.topology, target.replicas, target.switches)
    network.expect(target.check.reach, target.check.traffic)
    checker, checks_s = Checker(network, ("loop", "isolation", "blackhole"), {}), []
    for record in trace.records:
        apply(network, trace, record)
        if isinstance(record, Settle):
            before_s = time.process_time()
            checker.check()
            checks_s.append(time.process_time() - before_s)
    return time.process_time() - began_s - sum(checks_s), checks_s[0], sum(checks_s[1:])


def main() -> None:
    gc.set_threshold(*gc.get_threshold()[:2], 2**31 - 1)  # a run makes no full collection either
    for path in map(Path, sys.argv[1:]):
        trace = read_trace(path)
        tries = [costs_s(trace) for _ in range(3)]
        switches, first, later = (round(1e3 * min(each)) for each in zip(*tries, strict=True))
        print(f"{path.stem}: switches {switches} ms, first check {first}, later checks {later}")


if __name__ == "__main__":
    main()
