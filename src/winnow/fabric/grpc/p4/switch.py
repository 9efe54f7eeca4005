"""A switch that serves P4Runtime, and gNMI for its ports. It does no I/O.

ARBITRATION_REQUEST       arbitration.py    who is master
SET_PIPELINE_REQUEST      programs.py       the controller's P4Info, mapped by pipeline.py
WRITE_ and READ_REQUEST   entities.py       table entries and all else that is stored
"""

from collections.abc import Callable, Iterable
from typing import ClassVar

from winnow.fabric.device import Effects, Forwarding
from winnow.fabric.frame import ETHERNET_HEADER_BYTES, Frame, parse_frame
from winnow.fabric.grpc.calls import GNMI_METHODS, P4_METHODS, CallAnswer, CallId, Method
from winnow.fabric.grpc.p4.arbitration import Arbitration, Notice, described
from winnow.fabric.grpc.p4.describe import UPDATE_TYPES, packet_in_words, request_in_words
from winnow.fabric.grpc.p4.entries import number_in, shortest
from winnow.fabric.grpc.p4.forwarding import P4Passage, every_way
from winnow.fabric.grpc.p4.pipeline import MappingError
from winnow.fabric.grpc.p4.programs import Pipelines, Programs
from winnow.fabric.grpc.status import CallError, Code, invalid
from winnow.fabric.grpc.switch import GrpcSwitch
from winnow.fabric.switches.tables import Tables
from winnow.protocols.ethernet import payload_name
from winnow.protocols.grpc_calls import CallMessage
from winnow.protocols.grpc_definitions import Proto, p4
from winnow.trace.targets.devices import OUT_PORT

_API_VERSION = "1.4.1"
_ENTITIES_IN_A_REPLY = 2000  # clients take no message of over 4 MiB unless they are told to
_REMEDY = "see docs/p4runtime.md for how [p4runtime] maps it, or calls it `unrelated`"


class P4Switch(GrpcSwitch):
    methods: ClassVar[dict[str, Method]] = GNMI_METHODS | P4_METHODS

    def __init__(
        self,
        number: int,
        ports: dict[int, bool],
        pipelines: Pipelines,
        time_of_day_ns: Callable[[], int] = int,
        is_forwarding_judged: bool = True,
    ) -> None:
        self._number, self._pipelines = number, pipelines
        self._is_forwarding_judged = is_forwarding_judged
        super().__init__(ports, time_of_day_ns, keeps_config=False)

    @property
    def tables(self) -> Tables:
        program = self._programs.running
        return program.entities.tables if program else Tables(0, 0)

    def reboot(self, ports: dict[int, bool], now_s: float) -> Effects:
        self._arbitration = Arbitration(self._number)
        self._programs = Programs(self._pipelines)
        return super().reboot(ports, now_s)

    def connect(self, replica: int) -> Effects:
        if program := self._programs.running:  # which may have been preloaded
            self._doubt(program.entities.doubt)
        return super().connect(replica)

    def probe(self, in_port: int, frame: Frame) -> Forwarding:
        if in_port in self._shut:
            return Forwarding(dropped="disabled-port")
        if not (program := self._programs.running):
            return Forwarding(dropped="no-entry")
        result = every_way(program.entities, self._ports, in_port, frame)
        for way in (result, *result.other_ways) if self._shut else ():
            if any(port in self._shut for port, _ in way.exits):
                way.exits = [each for each in way.exits if each[0] not in self._shut]
                way.dropped = "disabled-port"
        return result

    def take_frame(self, in_port: int, frame: Frame, now_s: float) -> Effects:
        if in_port not in self._shut and (program := self._programs.running):
            passage = P4Passage(program.entities, self._ports, in_port, frame)
            self._emit(passage.result.exits)
            if passage.for_the_controller:
                self._packet_in(in_port, passage.for_the_controller.to_bytes())
        return self._take_effects()

    def _packet_in(self, in_port: int, payload: bytes) -> None:
        assert self._programs.running
        pipeline, packet = self._programs.running.entities.pipeline, p4.PacketIn(payload=payload)
        for number, field in pipeline.packet_in.items():
            value = in_port if pipeline.header_of(field) == "in_port" else 0
            packet.metadata.add(metadata_id=number, value=shortest(value))
        response, words = (
            p4.StreamMessageResponse(packet=packet),
            packet_in_words(packet, pipeline.packet_in),
        )
        for stream in self._arbitration.primaries:
            self._send(stream, CallAnswer("PACKET_IN", response, payload_name(payload), words))

    def _take_effects(self) -> Effects:
        self._effects.master = self._arbitration.master
        return super()._take_effects()

    def _described(self, message: CallMessage, request: Proto) -> CallMessage:
        name, pipeline = message.type, self._pipelines.latest
        if name.startswith("GNMI_"):
            return super()._described(message, request)
        subtype, words = None, request_in_words(name, request, pipeline)
        if name == "WRITE_REQUEST" and request.updates:
            subtype = UPDATE_TYPES.get(request.updates[0].type)
        elif name == "STREAM_OTHER" and request.HasField("arbitration"):
            # A backup sends the same request as a client that wants to be primary, only with a
            # lower election id.
            subtype = "master" if self._arbitration.would_win(request.arbitration) else "backup"
            name, words = "ARBITRATION_REQUEST", described(request.arbitration, subtype)
        elif name == "STREAM_OTHER" and request.HasField("packet"):
            name, subtype = "PACKET_OUT", payload_name(request.packet.payload)
            words = packet_in_words(request.packet, pipeline.packet_out if pipeline else {})
        return message._replace(type=name, subtype=subtype, words=words)

    def _handle(self, call: CallId, name: str, request: Proto, now_s: float) -> None:
        match name:
            case "ARBITRATION_REQUEST":
                self._arbitrate(call, request.arbitration)
            case "PACKET_OUT" | "STREAM_OTHER":
                self._take_from_stream(call, name, request)
            case "READ_REQUEST":
                self._read(call, request)
            case "WRITE_REQUEST":
                self._write(request)
                self._send(call, CallAnswer("WRITE_REPLY", p4.WriteResponse()))
            case "SET_PIPELINE_REQUEST":
                self._set_pipeline(request)
                reply = p4.SetForwardingPipelineConfigResponse()
                self._send(call, CallAnswer("SET_PIPELINE_REPLY", reply))
            case "GET_PIPELINE_REQUEST":
                self._arbitration.require_device(request)
                words = "it is set" if self._programs.running else "none is set"
                reply = self._programs.get(request)
                self._send(call, CallAnswer("GET_PIPELINE_REPLY", reply, words=words))
            case "CAPABILITIES_REQUEST":
                reply = p4.CapabilitiesResponse(p4runtime_api_version=_API_VERSION)
                self._send(call, CallAnswer("CAPABILITIES_REPLY", reply))
            case _:
                super()._handle(call, name, request, now_s)

    def _arbitrate(self, stream: CallId, update: Proto) -> None:
        before = self._arbitration.primaries
        self._tell(self._arbitration.take(stream, update))
        self._effects.changed = self._arbitration.primaries != before
        if update.role.HasField("config"):
            self._effects.warning = "a role's config is not enforced, so every role may do anything"

    def _set_pipeline(self, request: Proto) -> None:
        self._arbitration.require_primary(request)
        before = self._programs.running
        try:
            self._programs.set(request)
        except MappingError as error:
            self._effects.warning, self._effects.is_unfaithful = error.text, True
            raise
        if (program := self._programs.running) and program is not before:
            self._effects.changed = self._effects.edited_otherwise = True
            self._doubt(program.entities.doubt)

    def _write(self, request: Proto) -> None:
        self._arbitration.require_primary(request)
        doubt, error = self._programs.addressed(is_routine=False).write(request, self._effects)
        self._doubt(doubt)
        if error:
            raise error

    def _doubt(self, why: str) -> None:
        """Notes that the real program may forward frames otherwise than this switch."""
        if why and self._is_forwarding_judged:
            self._effects.warning, self._effects.is_unfaithful = f"{why}; {_REMEDY}", True

    def _read(self, call: CallId, request: Proto) -> None:
        self._arbitration.require_device(request)
        # A backup cannot know whether the primary has set the pipeline yet.
        found, error = self._programs.addressed(is_routine=True).read(request)
        if any("counter" in str(each.WhichOneof("entity")) for each in request.entities):
            self._effects.warning = "the switches' counters keep what is written, and count nothing"
        size = _ENTITIES_IN_A_REPLY
        parts = [found[at : at + size] for at in range(0, len(found), size)] or [[]]
        for part in parts:
            subtype = None if part is parts[-1] and not error else "part"
            reply = p4.ReadResponse(entities=part)
            self._send(call, CallAnswer("READ_REPLY", reply, subtype, f"entities={len(part)}"))
        if error:
            raise error

    def _take_from_stream(self, stream: CallId, name: str, request: Proto) -> None:
        """A wrong message of these kinds is reported on its stream, which stays open."""
        try:
            if name != "PACKET_OUT":
                raise CallError(Code.UNIMPLEMENTED, "a stream takes only arbitration and packets")
            self._packet_out(stream, request.packet)
        except CallError as refusal:
            self._warn_of(name, refusal)
            error = p4.StreamError(canonical_code=refusal.code, message=refusal.text, other={})
            if name == "PACKET_OUT":
                error.packet_out.packet_out.CopyFrom(request.packet)
            response, words = (
                p4.StreamMessageResponse(error=error),
                f"{refusal.code.name}: {refusal.text}",
            )
            self._send(stream, CallAnswer("STREAM_ERROR", response, words=words))

    def _packet_out(self, stream: CallId, packet: Proto) -> None:
        if stream not in self._arbitration.primaries:
            text = "only the primary may send packets"
            raise CallError(Code.PERMISSION_DENIED, text, is_routine=True)
        pipeline, port = self._programs.addressed(is_routine=True).pipeline, None
        if len(packet.payload) < ETHERNET_HEADER_BYTES:
            raise invalid("the packet is too short for Ethernet")
        for each in packet.metadata:
            if not (field := pipeline.packet_out.get(each.metadata_id)):
                raise invalid(f"a packet_out has no field {each.metadata_id}")
            value = number_in(each.value, field)
            self._doubt(field.doubt if value else "")
            port = value if pipeline.header_of(field) == OUT_PORT else port
        if port is None:
            self._doubt(f"a packet_out has no field that is mapped to {OUT_PORT}")
        else:
            self._emit([(port, parse_frame(packet.payload))])

    def _calls_of(self, replica: int) -> list[CallId]:
        return [*self._arbitration.streams_of(replica), *super()._calls_of(replica)]

    def _end(self, call: CallId) -> None:
        super()._end(call)
        self._tell(self._arbitration.leave(call))

    def _tell(self, notices: Iterable[Notice]) -> None:
        for stream, answer in notices:
            self._send(stream, answer)
