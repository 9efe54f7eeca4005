"""An OpenFlow 1.3 switch with no I/O: messages and frames in, `Effects` out."""

import struct
from collections.abc import Callable, Sequence
from struct import Struct as Layout
from typing import Protocol

from winnow.fabric.frame import Frame
from winnow.fabric.openflow import wire
from winnow.fabric.openflow.wire import HEADER, Error, RefusalError, Type, encode, xid_of
from winnow.fabric.switches.channels import (
    ASYNC_MASKS,
    ROLE,
    SLAVE,
    ControllerConnection,
    offers_our_version,
)
from winnow.fabric.switches.commands import COMMANDS
from winnow.fabric.switches.datapath import Datapath, Effects
from winnow.fabric.switches.multipart import answer_multipart
from winnow.fabric.switches.pipeline import Forwarding
from winnow.fabric.switches.ports import PORT_ADDED, PORT_MODIFIED, Port
from winnow.fabric.switches.tables import Rule
from winnow.trace.scenarios.openflow_types import type_name
from winnow.trace.targets.target import Switches

FEATURES = Layout("!QIBB2xII")
CONFIG = Layout("!HH")
_QUEUE_CONFIG = Layout("!I4x")
_FLOW_TABLE_PORT_AND_GROUP_STATISTICS = 0b1111

_HELLO = encode(Type.HELLO, 0, struct.pack("!HHI", 1, 8, 1 << wire.VERSION))
_BARRIER_REPLY_START = encode(Type.BARRIER_REPLY, 0)[:4]
_ECHO_REPLY_START = encode(Type.ECHO_REPLY, 0)[:2]


class SwitchLike(Protocol):
    """All that the network asks of a switch. Every argument and result can be pickled."""

    def reboot(self, ports: dict[int, bool], now_s: float) -> Effects:
        """Forget everything. `ports` says for each port whether its link is up."""

    def connect(self, replica: int) -> Effects: ...

    def disconnect(self, replica: int) -> Effects: ...

    def receive(self, replica: int, message: bytes, now_s: float) -> Effects:
        """Act on one whole message, whatever its bytes."""

    def set_port(self, port: int, link_up: bool) -> Effects:
        """A port that the switch lacks is added."""

    def take_frame(self, in_port: int, frame: Frame, now_s: float) -> Effects: ...

    def expire(self, now_s: float) -> Effects: ...

    def probe(self, in_port: int, frame: Frame) -> Forwarding:
        """What `take_frame` would do, leaving no mark on counters or timeouts."""

    def tell_apart(self, lookups: list[tuple[int, int]], destinations: Sequence[int]) -> set[int]:
        """Of these destinations, those that would make a probe's lookups hit other entries."""

    def rules(self) -> list[Rule]: ...


# Takes the switch's number, its ports as for `reboot`, and its limits.
MakeSwitch = Callable[[int, dict[int, bool], Switches], SwitchLike]


class Switch:
    def __init__(self, number: int, ports: dict[int, bool], limits: Switches) -> None:
        self._limits = limits
        self._datapath = Datapath(number, ports, limits, 0.0)

    def reboot(self, ports: dict[int, bool], now_s: float) -> Effects:
        self._datapath = Datapath(self._datapath.number, ports, self._limits, now_s)
        return self._sealed(Effects())

    def connect(self, replica: int) -> Effects:
        self._datapath.channels.open(replica)
        return self._sealed(Effects([(replica, _HELLO)]))

    def disconnect(self, replica: int) -> Effects:
        self._datapath.channels.close(replica)
        return self._sealed(Effects())

    def receive(self, replica: int, message: bytes, now_s: float) -> Effects:
        effects = Effects()
        channel = self._datapath.channels.by_replica.get(replica)
        if channel is not None:
            try:
                self._handle(channel, message, now_s, effects)
            except RefusalError as refusal:
                _refuse(replica, message, refusal, effects)
            except struct.error:
                _refuse(replica, message, RefusalError(Error.BAD_LEN, "wrong length"), effects)
        return self._sealed(effects)

    def set_port(self, port: int, link_up: bool) -> Effects:
        effects = Effects()
        datapath = self._datapath
        if port not in datapath.ports:
            datapath.ports[port] = Port(datapath.number, port, link_up)
            datapath.report_port(datapath.ports[port], PORT_ADDED, effects)
        elif datapath.ports[port].link_up != link_up:
            datapath.ports[port].link_up = link_up
            datapath.report_port(datapath.ports[port], PORT_MODIFIED, effects)
        return self._sealed(effects)

    def take_frame(self, in_port: int, frame: Frame, now_s: float) -> Effects:
        effects = Effects()
        port = self._datapath.ports[in_port]
        port.received_packets += 1
        port.received_bytes += frame.size_bytes
        passage = self._datapath.passage(in_port, now_s)
        passage.enter(frame)
        self._datapath.carry_out(passage, in_port, frame.size_bytes, now_s, effects)
        return self._sealed(effects)

    def expire(self, now_s: float) -> Effects:
        effects = Effects()
        for entry, reason in self._datapath.tables.take_expired(now_s):
            self._datapath.report_removal(entry, reason, now_s, effects)
        return self._sealed(effects)

    def probe(self, in_port: int, frame: Frame) -> Forwarding:
        passage = self._datapath.imagined_passage(in_port)
        passage.enter(frame)
        return passage.forwarding()

    def tell_apart(self, lookups: list[tuple[int, int]], destinations: Sequence[int]) -> set[int]:
        return self._datapath.tables.tell_apart(lookups, destinations)

    def rules(self) -> list[Rule]:
        return [entry.rule for entry in self._datapath.tables]

    def _sealed(self, effects: Effects) -> Effects:
        effects.master = self._datapath.channels.master
        effects.next_expiry_s = self._datapath.tables.next_expiry_s
        return effects

    def _handle(
        self, channel: ControllerConnection, message: bytes, now_s: float, effects: Effects
    ) -> None:
        version, message_type, length, _ = HEADER.unpack_from(message)
        if length != len(message):
            raise RefusalError(Error.BAD_LEN, "its length field is wrong")
        if not message_type:
            _greet(channel, message)
            return
        if version != wire.VERSION:
            raise RefusalError(Error.BAD_VERSION, f"it has version {version}, not 4 (OpenFlow 1.3)")
        channel.greeted = True
        if (command := COMMANDS.get(message_type)) is not None:
            if channel.role == SLAVE:
                raise RefusalError(Error.IS_SLAVE)
            command(self._datapath, message, now_s, effects)
        elif (request := _REQUESTS.get(message_type)) is not None:
            reply = request(self._datapath, channel, message, effects)
            if reply is not None:
                effects.messages.append((channel.replica, reply))
        elif message_type == Type.MULTIPART_REQUEST:
            for reply in answer_multipart(self._datapath, channel, message, now_s):
                effects.messages.append((channel.replica, reply))
        elif message_type == Type.EXPERIMENTER:
            raise RefusalError(Error.BAD_EXPERIMENTER, "experimenter messages are not supported")
        else:
            raise RefusalError(Error.BAD_TYPE, "a switch takes no such message")


def _greet(channel: ControllerConnection, hello: bytes) -> None:
    if not offers_our_version(hello):
        raise RefusalError(Error.HELLO_INCOMPATIBLE, "the controller does not offer OpenFlow 1.3")
    channel.greeted = True


def _refuse(replica: int, message: bytes, refusal: RefusalError, effects: Effects) -> None:
    message_type = int.from_bytes(message[1:2])
    if refusal.warning:
        effects.warning = f"{type_name(message_type)} got {refusal.error.name}: {refusal.warning}"
    # Answering an error with an error could go on for ever.
    if message_type != Type.ERROR:
        data = refusal.warning.encode() if refusal.error is Error.HELLO_INCOMPATIBLE else message
        effects.messages.append((replica, wire.encode_error(refusal.error, xid_of(message), data)))


def _barrier(
    datapath: Datapath, channel: ControllerConnection, message: bytes, effects: Effects
) -> bytes:
    """Each message is carried out in full as it arrives, so there is nothing to wait for."""
    return _BARRIER_REPLY_START + message[4:8]


def _echo(
    datapath: Datapath, channel: ControllerConnection, message: bytes, effects: Effects
) -> bytes:
    return _ECHO_REPLY_START + message[2:]


def _ignore(
    datapath: Datapath, channel: ControllerConnection, message: bytes, effects: Effects
) -> None:
    return None


def _note_error(
    datapath: Datapath, channel: ControllerConnection, message: bytes, effects: Effects
) -> None:
    error_type, code = wire.TYPE_AND_LENGTH.unpack_from(message, HEADER.size)
    effects.warning = f"the controller sent a switch an error of type {error_type}, code {code}"


def _features(
    datapath: Datapath, channel: ControllerConnection, message: bytes, effects: Effects
) -> bytes:
    capabilities = _FLOW_TABLE_PORT_AND_GROUP_STATISTICS
    body = FEATURES.pack(datapath.number, 0, datapath.tables.count, 0, capabilities, 0)
    return encode(Type.FEATURES_REPLY, xid_of(message), body)


def _get_config(
    datapath: Datapath, channel: ControllerConnection, message: bytes, effects: Effects
) -> bytes:
    return encode(Type.GET_CONFIG_REPLY, xid_of(message), CONFIG.pack(0, channel.miss_send_length))


def _set_config(
    datapath: Datapath, channel: ControllerConnection, message: bytes, effects: Effects
) -> None:
    flags, channel.miss_send_length = CONFIG.unpack(message[HEADER.size :])
    if flags:
        raise RefusalError(Error.CONFIG_BAD_FLAGS, "IP fragments can only be handled normally")


def _role(
    datapath: Datapath, channel: ControllerConnection, message: bytes, effects: Effects
) -> bytes:
    role, generation_id = ROLE.unpack(message[HEADER.size :])
    effects.changed = datapath.channels.request_role(channel, role, generation_id)
    return encode(Type.ROLE_REPLY, xid_of(message), datapath.channels.role_reply(channel))


def _get_async(
    datapath: Datapath, channel: ControllerConnection, message: bytes, effects: Effects
) -> bytes:
    return encode(Type.GET_ASYNC_REPLY, xid_of(message), ASYNC_MASKS.pack(*channel.async_masks))


def _set_async(
    datapath: Datapath, channel: ControllerConnection, message: bytes, effects: Effects
) -> None:
    channel.async_masks = ASYNC_MASKS.unpack(message[HEADER.size :])


def _queues(
    datapath: Datapath, channel: ControllerConnection, message: bytes, effects: Effects
) -> bytes:
    (port,) = _QUEUE_CONFIG.unpack(message[HEADER.size :])
    if port != wire.PORT_ANY and port not in datapath.ports:
        raise RefusalError(Error.QUEUE_BAD_PORT, "it asks about a port that the switch lacks")
    return encode(Type.QUEUE_GET_CONFIG_REPLY, xid_of(message), _QUEUE_CONFIG.pack(port))


# What a connection in any role may send, and that has one reply at most.
_REQUESTS: dict[int, Callable[[Datapath, ControllerConnection, bytes, Effects], bytes | None]] = {
    Type.BARRIER_REQUEST: _barrier,
    Type.ECHO_REQUEST: _echo,
    Type.ECHO_REPLY: _ignore,
    Type.ERROR: _note_error,
    Type.FEATURES_REQUEST: _features,
    Type.GET_CONFIG_REQUEST: _get_config,
    Type.SET_CONFIG: _set_config,
    Type.ROLE_REQUEST: _role,
    Type.GET_ASYNC_REQUEST: _get_async,
    Type.SET_ASYNC: _set_async,
    Type.QUEUE_GET_CONFIG_REQUEST: _queues,
}
