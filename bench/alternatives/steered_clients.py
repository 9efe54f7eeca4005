"""A trial: each client of a store is put through to the member that it had in the recording.

A client such as ZooKeeper's picks its server at random, so the crash of member 1 cuts another
controller off in each run. Here Winnow ignores the address that was called. That is sound only if
a client cannot tell the members apart, which is why it is no part of replay.

    python -m bench.replaying.rules run out/found --changes "all rules" "steered clients" -o rows
"""

from collections import defaultdict
from typing import Any, NamedTuple

from winnow.replay.driver import Replayer
from winnow.replay.plan import ReplayPlan
from winnow.replay.playing import ReplayPlayer
from winnow.replay.roles import Roles
from winnow.testbed.channels import proxy
from winnow.testbed.channels.addresses import Endpoint, ProcessId
from winnow.testbed.channels.relay import Relay
from winnow.testbed.gate.gate import Gate
from winnow.testbed.run import Run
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
    """It changes a module of its process, and takes the members of a store by their numbers."""

    def _player_for(self, run: Run, gate: Gate, roles: Roles, plan: ReplayPlan) -> ReplayPlayer:
        calls, testbed = calls_in(self._trace), run.testbed

        def steered(number: int, caller: ProcessId, called: Endpoint, *rest: Any) -> Relay:
            waiting = calls.get((caller, called.channel), [])
            while waiting and waiting[0].last_input < testbed.inputs:
                waiting.pop(0)  # the recording had finished with it by now
            if waiting:
                wanted = ProcessId(waiting.pop(0).server, called.owner.name), called.channel
                listening = testbed.proxy._listeners
                called = next((each for each in listening if each[:2] == wanted), called)
            return Relay(number, caller, called, *rest)

        setattr(proxy, "Relay", steered)  # noqa: B010 (it stands in for a class)
        return super()._player_for(run, gate, roles, plan)
