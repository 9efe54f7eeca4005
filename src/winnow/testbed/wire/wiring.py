"""How calls between the target's processes come to reach Winnow's proxy.

There are two ways. private_wiring.py gives each process a network of its own. shared_wiring.py is
for systems that deny the namespaces which that takes.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from itertools import count
from typing import NamedTuple

from winnow.testbed.channels.doors import AcceptedCall
from winnow.testbed.policy import Channel
from winnow.testbed.system.addresses import Addresses, Endpoint, ProcessId
from winnow.testbed.system.dialing import Dial
from winnow.testbed.system.namespaces import Entrance
from winnow.testbed.wire.conditions import affects
from winnow.testbed.wire.exchange import Exchange
from winnow.trace.scenarios.lines import Line


class Incoming(NamedTuple):
    """A call that the proxy is to put through."""

    call: AcceptedCall
    caller: ProcessId
    endpoint: Endpoint
    dial: Dial
    may_wait: bool  # for the called process to listen, if it does not yet


class Bypass(Exchange):
    """Stands in for the exchange on connections that are neither recorded nor faulted."""

    records = False

    def send(
        self, channel: Channel, data: bytes, cause: int | None = None, label: str = ""
    ) -> None:
        if channel.is_open:
            channel.deliver(data)

    def close(self, channel: Channel) -> None:
        channel.is_open = False


class ProcessWiring(ABC):
    is_private = False
    # The deployment sets these two, once it has made the processes and the proxy.
    on_call: Callable[[Incoming], None]
    pids_of: Callable[[ProcessId], list[int]]

    def __init__(self, addresses: Addresses, exchange: Exchange) -> None:
        self.addresses, self.exchange, self.poller = addresses, exchange, exchange.poller
        layout = addresses.layout
        self.processes = [
            ProcessId(machine, each.name)
            for machine in range(len(layout.groups))
            for each in layout.processes_on(machine)
        ]
        self.numbers = count()  # of the connections in the trace
        # Calls to these are accepted though their process does not listen yet. See proxy.py.
        self.awaited = set(addresses.endpoints)
        self._bypass = Bypass(
            exchange.poller,
            exchange.recording,
            exchange.network,
            exchange.quiet,
            exchange.policy,
            exchange.controller,
        )
        self._used: dict[tuple[object, ...], Channel] = {}

    def exchange_for(self, caller: ProcessId, endpoint: Endpoint) -> Exchange:
        return self.exchange if endpoint.is_recorded_for(caller) else self._bypass

    def note_use(self, channel: Channel) -> None:
        assert channel.route
        names = channel.route.channel, channel.route.sender, channel.route.receiver
        self._used[channel.source, channel.dest, *names] = channel

    def is_in_use(self, partition: Line) -> bool:
        """Whether this partition would cut any traffic that the processes have had in the run."""
        return any(affects(partition, each) for each in self._used.values())

    def has_taken_part(self, machine: int) -> bool:
        """Whether this machine has a port, or has called one."""
        has_a_port = any(each.owner.machine == machine for each in self.addresses.endpoints)
        return has_a_port or any(each.source == ~machine for each in self._used.values())

    def is_called_by_a_replica(self, machine: int) -> bool:
        replicas = {~each for each in range(self.addresses.layout.target.replicas)}
        ports = {each.channel for each in self.addresses.endpoints if each.owner.machine == machine}
        return any(
            each.dest == ~machine and each.source in replicas and each.route.channel in ports
            for each in self._used.values()
            if each.route
        )

    def set_awaited(self, endpoint: Endpoint, is_awaited: bool) -> None:
        (self.awaited.add if is_awaited else self.awaited.discard)(endpoint)

    @abstractmethod
    def entrance(self, process: ProcessId) -> Entrance:
        """Gets ready for a start of this process, or of a command. Returns where it is to run."""

    @abstractmethod
    def dial(self, process: ProcessId, port: int) -> Dial:
        """For Winnow's own calls to a process, such as those of the switches."""

    @abstractmethod
    def set_alive(self, process: ProcessId, is_alive: bool) -> None: ...

    @abstractmethod
    def is_closed(self, endpoint: Endpoint) -> bool: ...

    def note_ready(self, process: ProcessId) -> None:  # noqa: B027
        """The process has finished starting, and so has opened its ports."""

    @abstractmethod
    def tend(self) -> None: ...

    def taken_port_of(self, process: ProcessId) -> int | None:
        """One of its ports that is held by a program which is no part of the run."""
        return None

    def reset(self, line: Line) -> bool:
        """Does a `channel-reset` for the connections that do not pass the proxy, if it has any."""
        return False

    @property
    def has_links_without_a_session(self) -> bool:
        return False

    @property
    def has_lost_a_session(self) -> bool:
        """Whether a link that has been seen with a session is without one now."""
        return False

    @property
    def holds_only_greetings(self) -> bool:
        """Whether each held message only keeps a session from coming up, as a late peer would."""
        return False

    def why_unfaithful(self) -> str:
        """Why the run can have no verdict, if the network did not do what the scenario said."""
        return ""

    def uncarried_traffic(self) -> str:
        """Describes traffic of a kind that cannot pass between processes, if there was any."""
        return ""

    def missed_calls(self) -> list[str]:
        """Describes calls that were refused only because the caller's network is its own."""
        return []

    @abstractmethod
    def unrecorded_pairs(self) -> Iterator[tuple[ProcessId, ProcessId]]:
        """Processes that talk to each other over a port which the target does not declare."""

    @abstractmethod
    def close(self) -> None: ...
