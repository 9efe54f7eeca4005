"""An OpenFlow 1.3 switch that does no I/O: each call takes a message or a frame, and returns what
the switch did about it.

Every argument and result can be pickled, so a switch can also run in a process of its own.
"""

import struct
from collections.abc import Sequence
from struct import Struct as Layout

from winnow.fabric.frame import Frame
from winnow.fabric.openflow import wire
from winnow.fabric.openflow.wire import HEADER, Error, RefusalError, UnsupportedError
from winnow.fabric.switches import channels
from winnow.fabric.switches.commands import COMMANDS
from winnow.fabric.switches.datapath import Datapath, Effects
from winnow.fabric.switches.multipart import answer_multipart
from winnow.fabric.switches.pipeline import Forwarding, Passage, forwarding_of
from winnow.fabric.switches.ports import PORT_ADDED, PORT_MODIFIED, Port
from winnow.fabric.switches.tables import DELETE, REMOVED_HARD, Rule
from winnow.protocols.openflow import type_name

FEATURES = Layout("!QIBB2xII")
_CONFIG = Layout("!HH")
_FLOW_TABLE_PORT_AND_GROUP_STATISTICS = 0b1111
_BARRIER_REPLY_START = wire.encode("BARRIER_REPLY", 0, b"")[:4]
_EXPERIMENTERS_COMMANDS = (struct.pack("!4sI", b"ONF", 2301), struct.pack("!II", 0x2320, 13))
_FLOW_COMMAND = slice(25, 26)
_HELLO = wire.encode("HELLO", 0, struct.pack("!HHI", 1, 8, 1 << wire.VERSION))


class Switch(Datapath):
    def reboot(self, ports: dict[int, bool], now_s: float) -> Effects:
        self.boot(ports, now_s)
        return self._take_effects()

    def connect(self, replica: int) -> Effects:
        self.channels.open(replica)
        self.effects.messages.append((replica, _HELLO))
        return self._take_effects()

    def disconnect(self, replica: int) -> Effects:
        self.channels.close(replica)
        return self._take_effects()

    def receive(self, replica: int, message: bytes, now_s: float) -> Effects:
        """Acts on one whole message from a replica. A malformed one gets an OpenFlow error."""
        self.now_s = now_s
        if (channel := self.channels.by_replica.get(replica)) is not None:
            try:
                self._handle(channel, message)
            except RefusalError as refusal:
                self._refuse(replica, message, refusal)
            except struct.error:
                self._refuse(replica, message, RefusalError(Error.BAD_LEN, "wrong length"))
        return self._take_effects()

    def set_port(self, port: int, link_up: bool) -> Effects:
        """Takes a port's link up or down. A port that the switch does not have yet is added."""
        if port not in self.ports:
            self.ports[port] = Port(self.number, port, link_up)
            self.report_port(self.ports[port], PORT_ADDED)
        elif self.ports[port].link_up != link_up:
            self.ports[port].link_up = link_up
            self.report_port(self.ports[port], PORT_MODIFIED)
        return self._take_effects()

    def take_frame(self, in_port: int, frame: Frame, now_s: float) -> Effects:
        """Forwards a real frame that has arrived from a link or a host."""
        self.now_s = now_s
        self.ports[in_port].received.count(frame.size_bytes)
        Passage(self, in_port, frame.size_bytes).enter(frame)
        return self._take_effects()

    def expire(self, now_s: float) -> Effects:
        """Removes the flow entries whose idle or hard timeout has passed."""
        self.now_s = now_s
        for entry, reason in self.tables.expired(now_s):
            self.remove_entry(entry, reason)
            self.effects.has_hard_expiry |= reason == REMOVED_HARD
        return self._take_effects()

    def probe(self, in_port: int, frame: Frame) -> Forwarding:
        """Says what the switch would do with a frame, and leaves counters and timeouts alone."""
        return forwarding_of(self, in_port, frame)

    def tell_apart(self, lookups: list[tuple[int, int]], destinations: Sequence[int]) -> set[int]:
        return self.tables.tell_apart(lookups, destinations)

    def rules(self) -> list[Rule]:
        return [entry.rule for entry in self.tables]

    def _take_effects(self) -> Effects:
        effects, self.effects = self.effects, Effects()
        effects.master, effects.next_expiry_s = self.channels.master, self.tables.next_expiry_s
        return effects

    def _handle(self, channel: channels.ControllerConnection, message: bytes) -> None:
        version, number, length, xid = HEADER.unpack_from(message)
        name = type_name(number)
        if length != len(message):
            raise RefusalError(Error.BAD_LEN, "its length field is wrong")
        if name == "HELLO":
            channels.require_our_version(message)
        elif version != wire.VERSION:
            raise RefusalError(Error.BAD_VERSION, f"it has version {version}, not 4 (OpenFlow 1.3)")
        channel.greeted = True
        if (command := COMMANDS.get(name)) is not None:
            channel.require_write_access()
            command(self, message)
        elif name == "BARRIER_REQUEST":  # every earlier message was carried out as it arrived
            self.effects.messages.append((channel.replica, _BARRIER_REPLY_START + message[4:8]))
        else:
            for body in self._answer(channel, name, message[HEADER.size :]):
                # In OpenFlow, the type of every reply is one more than the type of its request.
                header = HEADER.pack(wire.VERSION, number + 1, HEADER.size + len(body), xid)
                self.effects.messages.append((channel.replica, header + body))

    def _answer(
        self, channel: channels.ControllerConnection, name: str, body: bytes
    ) -> list[bytes]:
        """Acts on a message that a controller may send in any role. Returns the replies' bodies."""
        match name:
            case "ECHO_REQUEST":
                return [body]
            case "MULTIPART_REQUEST":
                return answer_multipart(self, channel, body)
            case "ROLE_REQUEST":
                role, generation_id = channels.ROLE.unpack(body)
                self.effects.changed = self.channels.request_role(channel, role, generation_id)
                return [self.channels.role_reply(channel)]
            case "FEATURES_REQUEST":
                capabilities = _FLOW_TABLE_PORT_AND_GROUP_STATISTICS
                return [FEATURES.pack(self.number, 0, self.tables.count, 0, capabilities, 0)]
            case "GET_CONFIG_REQUEST":
                return [_CONFIG.pack(0, channel.miss_send_length)]
            case "GET_ASYNC_REQUEST":
                return [channels.ASYNC_MASKS.pack(*channel.async_masks)]
            case "QUEUE_GET_CONFIG_REQUEST":
                (port,) = wire.ONE_NUMBER.unpack(body)
                if port != wire.PORT_ANY and port not in self.ports:
                    warning = "it asks about a port that the switch lacks"
                    raise RefusalError(Error.QUEUE_BAD_PORT, warning)
                return [wire.ONE_NUMBER.pack(port)]
            case "SET_CONFIG":
                flags, channel.miss_send_length = _CONFIG.unpack(body)
                if flags:
                    warning = "IP fragments can only be handled normally"
                    raise RefusalError(Error.CONFIG_BAD_FLAGS, warning)
            case "SET_ASYNC":
                channel.async_masks = channels.ASYNC_MASKS.unpack(body)
            case "ERROR":
                text = "the controller sent a switch an error of type {}, code {}"
                self.effects.warning = text.format(*wire.TYPE_AND_LENGTH.unpack_from(body))
            case "EXPERIMENTER" if body.startswith(_EXPERIMENTERS_COMMANDS):
                warning = "bundles and Nicira's flow-mods are not supported"
                raise UnsupportedError(Error.BAD_EXPERIMENTER, warning)
            case "EXPERIMENTER":
                warning = "experimenter messages are not supported"
                raise RefusalError(Error.BAD_EXPERIMENTER, warning)
            case _ if name not in ("HELLO", "ECHO_REPLY"):
                raise RefusalError(Error.BAD_TYPE, "a switch takes no such message")
        return []

    def _refuse(self, replica: int, message: bytes, refusal: RefusalError) -> None:
        error, name = refusal.error, type_name(int.from_bytes(message[1:2]))
        if refusal.warning:
            self.effects.warning = f"{name} got {error.name}: {refusal.warning}"
        # A request or a delete could only have named entries that the switch does not have.
        deletes = name == "FLOW_MOD" and message[_FLOW_COMMAND] >= bytes([DELETE])
        is_harmless = (deletes and error is Error.MATCH_BAD_FIELD) or name == "MULTIPART_REQUEST"
        self.effects.is_unfaithful = isinstance(refusal, UnsupportedError) and not is_harmless
        # If an error were answered with an error, the two sides could go on for ever.
        if name != "ERROR":
            quoted = refusal.warning.encode() if error is Error.HELLO_INCOMPATIBLE else message
            body = wire.TYPE_AND_LENGTH.pack(*error.value) + quoted
            reply = wire.encode("ERROR", int.from_bytes(message[4:8]), body)
            self.effects.messages.append((replica, reply))
