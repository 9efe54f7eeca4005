"""A trial: each client of a store is put through to the member that it had in the recording.

A client such as ZooKeeper's picks its server at random, so the crash of member 1 cuts another
controller off in each run. Here Winnow ignores the address that was called. That is sound only if
a client cannot tell the members apart, which is why it is no part of replay.

    python -m bench.replaying.rules run out/found --changes "all rules" "steered clients" -o rows
"""

from collections import defaultdict
from typing import NamedTuple

from winnow.replay.driver import Replayer
from winnow.replay.plan import ReplayPlan
from winnow.replay.playing import ReplayPlayer
from winnow.replay.roles import Roles
from winnow.testbed.gate.gate import Gate
from winnow.testbed.run import Run
from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.wire.wiring import Incoming
from winnow.trace.events import Input, Message, Trace


class Call(NamedTuple):
    server: int
    last_input: int  # how many inputs had gone in when its last message was sent


def calls_in(trace: Trace) -> dict[tuple[ProcessId, str], list[Call]]:
    """By client and port: the connections that carried a call, in their order."""
    calls: dict[tuple[ProcessId, str], dict[int, Call]] = defaultdict(dict)
    inputs = 0
    for record in trace.records:
        inputs += isinstance(record, Input)
        if not (isinstance(record, Message) and (route := record.route)):
            continue
        if route.sender != route.receiver and not route.is_reply:
            client = ProcessId(~record.source, route.sender), route.channel
            calls[client][route.connection] = Call(~record.dest, inputs)
    return {client: list(each.values()) for client, each in calls.items()}


class SteeringReplayer(Replayer):
    """It takes the members of a store by their numbers."""

    def _player_for(self, run: Run, gate: Gate, roles: Roles, plan: ReplayPlan) -> ReplayPlayer:
        calls, testbed = calls_in(self._trace), run.testbed

        wiring, endpoints = testbed.wiring, testbed.addresses.endpoints

        def steered(incoming: Incoming) -> None:
            called = incoming.endpoint
            waiting = calls.get((incoming.caller, called.channel), [])
            while waiting and waiting[0].last_input < testbed.inputs:
                waiting.pop(0)  # the recording had finished with it by now
            if waiting:
                server = testbed.machines[waiting.pop(0).server].members[called.owner.name]
                for each in endpoints if server.is_alive else ():
                    if (each.owner, each.channel) == (server.id, called.channel):
                        dial = wiring.dial(server.id, each.real_port)
                        incoming = incoming._replace(endpoint=each, dial=dial)
            testbed.proxy.put_through(incoming)

        wiring.on_call = steered
        return super()._player_for(run, gate, roles, plan)
