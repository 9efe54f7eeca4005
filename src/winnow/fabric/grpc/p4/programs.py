"""The pipeline's configuration on one switch: what Set- and GetForwardingPipelineConfig do."""

from typing import NamedTuple

from google.protobuf import json_format, text_format

from winnow.fabric.grpc.p4.entities import Entities
from winnow.fabric.grpc.p4.pipeline import Pipeline
from winnow.fabric.grpc.status import CallError, Code, UnsupportedCallError, invalid
from winnow.protocols.grpc_definitions import Proto, p4, p4_config, parsed
from winnow.trace.errors import BadInputError
from winnow.trace.targets.devices import P4RuntimeSpec

# Clients know this refusal by its first words, which real switches use too.
_NO_PIPELINE = (
    "No forwarding pipeline config is set (a switch boots without one, unless the target has "
    "`preloaded` under [p4runtime])"
)


class Pipelines:
    """The pipelines that the switches of one network have been given."""

    def __init__(self, spec: P4RuntimeSpec, preloaded: bytes | None = None) -> None:
        self._spec = spec
        self._known: dict[bytes, Pipeline] = {}
        self.latest: Pipeline | None = None  # by which a message is spelled out
        try:
            self.preloaded = None if preloaded is None else self.of(p4info_in(preloaded))
            if self.preloaded:
                Entities(self.preloaded)
        except CallError as error:
            raise BadInputError(f"{spec.preloaded}: {error.text}") from error

    def of(self, p4info: Proto) -> Pipeline:
        if (key := p4info.SerializeToString()) not in self._known:
            self._known[key] = Pipeline(p4_config.P4Info.FromString(key), self._spec)
        self.latest = self._known[key]
        return self.latest


def p4info_in(content: bytes) -> Proto:
    try:
        is_json = content.lstrip().startswith(b"{")
        return (json_format if is_json else text_format).Parse(content.decode(), p4_config.P4Info())
    except (UnicodeDecodeError, text_format.ParseError, json_format.ParseError) as error:
        if (p4info := parsed(p4_config.P4Info, content)) is not None and p4info.tables:
            return p4info
        raise invalid(f"this is no P4Info as text, JSON or protobuf: {error}") from error


class Program(NamedTuple):
    config: Proto
    entities: Entities


class Programs:
    def __init__(self, pipelines: Pipelines) -> None:
        self._pipelines = pipelines
        self.running: Program | None = None
        self._saved: Program | None = None  # it takes the writes and reads until it is committed
        if pipeline := pipelines.preloaded:
            config = p4.ForwardingPipelineConfig(p4info=pipeline.p4info)
            self.running = Program(config, Entities(pipeline))

    def addressed(self, *, is_routine: bool) -> Entities:
        """The entities that a Write or a Read acts on."""
        if not (program := self._saved or self.running):
            raise CallError(Code.FAILED_PRECONDITION, _NO_PIPELINE, is_routine=is_routine)
        return program.entities

    def set(self, request: Proto) -> None:
        action = request.action
        if not request.VERIFY <= action <= request.RECONCILE_AND_COMMIT:
            raise invalid("the request has no action")
        if request.HasField("config") == (action == request.COMMIT):
            raise invalid("every action but COMMIT takes a config")
        if action == request.COMMIT:
            if not self._saved:
                raise CallError(Code.NOT_FOUND, "no config has been saved", is_routine=True)
            self.running, self._saved = self._saved, None
            return
        entities = Entities(self._pipelines.of(request.config.p4info))
        if action == request.RECONCILE_AND_COMMIT and self.running:
            if self.running.entities.pipeline is not entities.pipeline:
                raise UnsupportedCallError(
                    Code.UNIMPLEMENTED, "only the same P4Info can be reconciled"
                )
            entities = self.running.entities
        if action == request.VERIFY_AND_SAVE:
            self._saved = Program(request.config, entities)
        elif action != request.VERIFY:
            self.running, self._saved = Program(request.config, entities), None

    def get(self, request: Proto) -> Proto:
        response = p4.GetForwardingPipelineConfigResponse()
        if self.running:
            response.config.CopyFrom(self.running.config)
            if request.response_type not in (request.ALL, request.P4INFO_AND_COOKIE):
                response.config.ClearField("p4info")
            if request.response_type not in (request.ALL, request.DEVICE_CONFIG_AND_COOKIE):
                response.config.ClearField("p4_device_config")
        return response
