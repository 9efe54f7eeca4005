"""The gRPC methods that the switches serve, and the names of their calls and answers."""

from typing import Any, NamedTuple

from winnow.protocols.grpc_definitions import Proto, gnmi, p4


class Method(NamedTuple):
    request: str  # the type of event that its request is
    kind: Any  # the class of that protobuf
    end: str = ""  # if the client streams requests, the event with which it ends the call


class CallId(NamedTuple):
    replica: int
    number: int


class CallAnswer(NamedTuple):
    """A message that a switch sends on a call."""

    type: str
    message: Proto | None = None
    subtype: str | None = None
    words: str = ""


_P4, _GNMI = "/p4.v1.P4Runtime/", "/gnmi.gNMI/"
GNMI_METHODS = {
    _GNMI + "Capabilities": Method("GNMI_CAPABILITIES_REQUEST", gnmi.CapabilityRequest),
    _GNMI + "Get": Method("GNMI_GET_REQUEST", gnmi.GetRequest),
    _GNMI + "Set": Method("GNMI_SET_REQUEST", gnmi.SetRequest),
    _GNMI + "Subscribe": Method("GNMI_SUBSCRIBE_REQUEST", gnmi.SubscribeRequest, "GNMI_END"),
}
P4_METHODS = {
    _P4 + "StreamChannel": Method("STREAM_OTHER", p4.StreamMessageRequest, "STREAM_END"),
    _P4 + "Write": Method("WRITE_REQUEST", p4.WriteRequest),
    _P4 + "Read": Method("READ_REQUEST", p4.ReadRequest),
    _P4 + "SetForwardingPipelineConfig": Method(
        "SET_PIPELINE_REQUEST", p4.SetForwardingPipelineConfigRequest
    ),
    _P4 + "GetForwardingPipelineConfig": Method(
        "GET_PIPELINE_REQUEST", p4.GetForwardingPipelineConfigRequest
    ),
    _P4 + "Capabilities": Method("CAPABILITIES_REQUEST", p4.CapabilitiesRequest),
}
REQUEST_KINDS = {each.request: each.kind for each in (GNMI_METHODS | P4_METHODS).values()}
REQUEST_KINDS |= dict.fromkeys(("ARBITRATION_REQUEST", "PACKET_OUT"), p4.StreamMessageRequest)
