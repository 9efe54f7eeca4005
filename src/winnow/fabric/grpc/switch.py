"""What the P4Runtime switch and the gNMI one share: their calls, and their ports over gNMI. No I/O.

A switch takes and gives whole messages of gRPC calls, in the form of protocols/grpc_calls.py. A
request gets the reply of its name, or an ERROR, which ends its call.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import ClassVar

from winnow.fabric.device import Effects, Forwarding, Rule
from winnow.fabric.frame import Frame
from winnow.fabric.grpc.calls import GNMI_METHODS, REQUEST_KINDS, CallAnswer, CallId, Method
from winnow.fabric.grpc.gnmi import model, reading, setting
from winnow.fabric.grpc.gnmi.paths import Leaves
from winnow.fabric.grpc.gnmi.subscriptions import Subscriptions
from winnow.fabric.grpc.status import CallError, Code, UnsupportedCallError
from winnow.fabric.switches.tables import Tables
from winnow.protocols.grpc_calls import CallMessage, decode
from winnow.protocols.grpc_definitions import Proto, parsed


class GrpcSwitch:
    methods: ClassVar[dict[str, Method]] = GNMI_METHODS
    schema: ClassVar[model.Schema] = model.INTERFACES

    def __init__(
        self, ports: dict[int, bool], time_of_day_ns: Callable[[], int], keeps_config: bool
    ) -> None:
        self._time_of_day_ns, self._keeps_config = time_of_day_ns, keeps_config
        self._effects = Effects()  # gathers what the switch does during the current call
        self.config: Leaves = {}  # it is replaced by each change, and never edited
        self.reboot(ports, 0.0)

    @property
    def tables(self) -> Tables:
        raise NotImplementedError

    def probe(self, in_port: int, frame: Frame) -> Forwarding:
        raise NotImplementedError

    def reboot(self, ports: dict[int, bool], now_s: float) -> Effects:
        self._links = dict(sorted(ports.items()))  # whether each port's link is up
        self._subscriptions = Subscriptions(self._time_of_day_ns)
        # For each connected replica, its calls that an error has ended. What it had already sent
        # on one of those is ignored, or a stream that is gone could still become primary.
        self._connected: dict[int, set[CallId]] = {}
        self._configure(self.config if self._keeps_config else {})
        return self._take_effects()

    def connect(self, replica: int) -> Effects:
        self._connected[replica] = set()
        return self._take_effects()

    def disconnect(self, replica: int) -> Effects:
        self._connected.pop(replica, None)
        for call in self._calls_of(replica):
            self._end(call)
        return self._take_effects()

    def as_event(self, method: Method, call: int, body: bytes) -> CallMessage:
        """Names a request that has arrived, and spells it out."""
        message, request = CallMessage(method.request, call, body), parsed(method.kind, body)
        return message if request is None else self._described(message, request)

    def receive(self, replica: int, message: bytes, now_s: float) -> Effects:
        decoded = decode(message)
        call = CallId(replica, decoded.call)
        try:
            if replica in self._connected and call not in self._connected[replica]:
                self._take(call, decoded, now_s)
        except CallError as error:
            self._warn_of(decoded.type, error)
            words = f"{error.code.name}: {error.text}"
            self._send(call, CallAnswer("ERROR", error.as_status(), words=words))
            self._end(call)
            self._connected[replica].add(call)
        return self._take_effects()

    def set_port(self, port: int, link_up: bool) -> Effects:
        if self._links.get(port) != link_up:
            self._links[port] = link_up
            self._configure(self.config)
        return self._take_effects()

    def take_frame(self, in_port: int, frame: Frame, now_s: float) -> Effects:
        self._emit(self.probe(in_port, frame).exits)
        return self._take_effects()

    def expire(self, now_s: float) -> Effects:
        for call, answer in self._subscriptions.samples(self._leaves, now_s):
            self._send(call, answer)
        return self._take_effects()

    def tell_apart(self, lookups: list[tuple[int, int]], destinations: Sequence[int]) -> set[int]:
        return self.tables.tell_apart(lookups, destinations)

    def rules(self) -> list[Rule]:
        return [entry.rule for entry in self.tables]

    def _configure(self, config: Leaves) -> None:
        """Puts a configuration into force, and tells the subscribers what has changed."""
        self.config = model.with_interfaces(config, self._links)
        self._shut = model.shut_ports(self.config, self._links)
        self._ports = {it: is_up and it not in self._shut for it, is_up in self._links.items()}
        self._effects.shut_ports = self._shut
        self._leaves = model.with_state(self.config, self._ports)
        for call, answer in self._subscriptions.changes(self._leaves):
            self._send(call, answer)

    def _take_effects(self) -> Effects:
        effects, self._effects = self._effects, Effects()
        effects.next_expiry_s = self._subscriptions.next_due_s
        return effects

    def _described(self, message: CallMessage, request: Proto) -> CallMessage:
        if message.type == "GNMI_SET_REQUEST":
            subtype, words = setting.described(request)
            return message._replace(subtype=subtype, words=words)
        if message.type in ("GNMI_GET_REQUEST", "GNMI_SUBSCRIBE_REQUEST"):
            return message._replace(words=reading.described(request))
        return message

    def _take(self, call: CallId, message: CallMessage, now_s: float) -> None:
        kind = REQUEST_KINDS.get(message.type)
        if message.type in ("STREAM_END", "GNMI_END"):
            self._end(call)
            self._send(call, CallAnswer(message.type))
        elif kind is None or (request := parsed(kind, message.body)) is None:
            raise CallError(Code.INTERNAL, "the request is no protobuf of its method's kind")
        else:
            self._handle(call, message.type, request, now_s)

    def _handle(self, call: CallId, name: str, request: Proto, now_s: float) -> None:
        match name:
            case "GNMI_CAPABILITIES_REQUEST":
                reply = reading.capabilities(self.schema)
            case "GNMI_GET_REQUEST":
                reply = reading.get(request, self.schema, self._leaves, self._time_of_day_ns())
            case "GNMI_SET_REQUEST":
                config, reply = setting.carry_out(request, self.schema, self.config)
                reply.timestamp = self._time_of_day_ns()
                if model.with_interfaces(config, self._links) != self.config:
                    self._effects.changed = self._effects.edited_otherwise = True
                    self._configure(config)
            case "GNMI_SUBSCRIBE_REQUEST":
                state = self.schema, self._leaves, now_s
                for answer in self._subscriptions.take(call, request, *state):
                    self._send(call, answer)
                return
            case _:
                raise CallError(Code.UNIMPLEMENTED, "the switch does not serve this method")
        self._send(call, CallAnswer(name.replace("_REQUEST", "_REPLY"), reply))

    def _emit(self, exits: Iterable[tuple[int, Frame]]) -> None:
        self._effects.frames += [each for each in exits if self._ports.get(each[0])]

    def _calls_of(self, replica: int) -> list[CallId]:
        return self._subscriptions.calls_of(replica)

    def _end(self, call: CallId) -> None:
        self._subscriptions.end(call)

    def _send(self, call: CallId, answer: CallAnswer) -> None:
        if call.replica in self._connected:
            body = b"" if answer.message is None else answer.message.SerializeToString()
            message = CallMessage(answer.type, call.number, body, answer.subtype, answer.words)
            self._effects.messages.append((call.replica, message.encode()))

    def _warn_of(self, name: str, error: CallError) -> None:
        if not (error.is_routine or self._effects.is_unfaithful):
            self._effects.warning = f"{name} got {error.code.name}: {error.text}"
            self._effects.is_unfaithful = isinstance(error, UnsupportedCallError)
            self._effects.is_unserved = error.is_unserved
