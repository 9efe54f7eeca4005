"""A client that hands a switch its requests, with no gRPC between them, and a pipeline."""

from itertools import count
from typing import Any

from winnow.fabric.device import Effects
from winnow.fabric.grpc.p4.programs import Pipelines
from winnow.fabric.grpc.p4.switch import P4Switch
from winnow.fabric.grpc.status import Code
from winnow.fabric.grpc.switch import GrpcSwitch
from winnow.protocols.grpc_calls import CallMessage, decode
from winnow.protocols.grpc_definitions import Proto, p4, p4_config, rpc
from winnow.trace.targets.devices import P4RuntimeSpec

DEVICE = 7
ACL, IPV4, L2 = 101, 102, 103
STREAM = 1  # the number of each replica's StreamChannel
Fields = dict[str, Any]
_ACTIONS: dict[str, dict[str, int]] = {
    "NoAction": {},
    "drop": {},
    "punt": {},
    "copy_to_cpu": {},
    "forward": {"port": 32},
    "multicast": {"group": 16},
    "route": {"port": 32, "src_mac": 48, "dst_mac": 48},
}
ACTION_IDS = {name: number for number, name in enumerate(_ACTIONS, 201)}
SPEC = P4RuntimeSpec(
    tables=("acl", "ipv4", "l2"),
    fields={"hdr.ipv4.dst": "ipv4_dst"},
    actions={
        "drop": "drop",
        "punt": "to-controller",
        "copy_to_cpu": "copy-to-controller",
        "forward": "forward port",
        "multicast": "multicast group",
        "route": "forward port, set eth_src src_mac, set eth_dst dst_mac, decrement-ttl",
    },
    defaults={"acl": "NoAction", "ipv4": "NoAction", "l2": "drop"},
)


def preamble(number: int, name: str) -> Fields:
    return {"id": number, "name": f"Ingress.{name}", "alias": name}


def numbered(widths: dict[str, int], **more: object) -> list[Fields]:
    each = enumerate(widths.items(), 1)
    return [{"id": at, "name": name, "bitwidth": bits, **more} for at, (name, bits) in each]


def make_p4info(table_size: int = 4096) -> Proto:
    info = p4_config.P4Info()
    for name, parameters in _ACTIONS.items():
        info.actions.add(preamble=preamble(ACTION_IDS[name], name), params=numbered(parameters))
    for number, name, kind, keys in (
        (ACL, "acl", "TERNARY", {"in_port": 32, "eth_dst": 48, "color": 8, "eth_type": 16}),
        (IPV4, "ipv4", "LPM", {"hdr.ipv4.dst": 32}),
        (L2, "l2", "EXACT", {"eth_dst": 48}),
    ):
        info.tables.add(
            preamble=preamble(number, name),
            match_fields=numbered(keys, match_type=kind),
            action_refs=[{"id": each} for each in ACTION_IDS.values()],
            size=table_size,
        )
    for number, name, port in ((1, "packet_in", "ingress_port"), (2, "packet_out", "egress_port")):
        fields = numbered({port: 32})
        info.controller_packet_metadata.add(preamble=preamble(number, name), metadata=fields)
    return info


def action(name: str, *arguments: int) -> Fields:
    params = [{"param_id": at, "value": it.to_bytes(6)} for at, it in enumerate(arguments, 1)]
    return {"action": {"action_id": ACTION_IDS[name], "params": params}}


def l2(mac: int, *does: Any) -> Fields:
    match = [{"field_id": 1, "exact": {"value": mac.to_bytes(6)}}]
    return {"table_id": L2, "match": match, "action": action(*does) if does else None}


def ipv4(prefix: bytes, bits: int, *does: Any) -> Fields:
    match = [{"field_id": 1, "lpm": {"value": prefix, "prefix_len": bits}}]
    return {"table_id": IPV4, "match": match, "action": action(*does)}


def acl(priority: int, field_id: int, value: bytes, mask: bytes, *does: Any) -> Fields:
    match = [{"field_id": field_id, "ternary": {"value": value, "mask": mask}}]
    return {"table_id": ACL, "priority": priority, "match": match, "action": action(*does)}


def update(kind: str, entry: Fields) -> Fields:
    if "multicast_group_id" in entry:
        engine = {"multicast_group_entry": entry}
        return {"type": kind, "entity": {"packet_replication_engine_entry": engine}}
    return {"type": kind, "entity": {"table_entry": entry}}


def heard(effects: Effects) -> list[tuple[int, str]]:
    decoded = ((replica, decode(data)) for replica, data in effects.messages)
    return [(replica, f"{it.type} {it.subtype or ''}".strip()) for replica, it in decoded]


def codes(effects: Effects) -> list[Code]:
    """The status of the call, and then that of each update or query if any has failed."""
    errors = (decode(data) for _, data in effects.messages if decode(data).type == "ERROR")
    status = next((rpc.Status.FromString(each.body) for each in errors), rpc.Status())
    details = (p4.Error.FromString(each.value).canonical_code for each in status.details)
    return [*map(Code, (status.code, *details))]


class Client:
    def __init__(self, switch: GrpcSwitch) -> None:
        self.switch, self._calls, self.latest = switch, count(STREAM + 1), b""
        for replica in range(3):
            switch.connect(replica)

    def call(self, name: str, replica: int = 0, number: int = 0, **fields: object) -> Effects:
        (method,) = (each for path, each in self.switch.methods.items() if path.endswith(name))
        body = method.kind(**fields).SerializeToString()
        self.latest = self.switch.as_event(method, number or next(self._calls), body).encode()
        return self.switch.receive(replica, self.latest, 0.0)

    def end(self, name: str, replica: int = 0, number: int = STREAM) -> Effects:
        return self.switch.receive(replica, CallMessage(name, number).encode(), 0.0)


class P4Client(Client):
    def __init__(
        self,
        table_size: int = 4096,
        is_preloaded: bool = False,
        spec: P4RuntimeSpec = SPEC,
        is_judged: bool = True,
    ) -> None:
        self.p4info = make_p4info(table_size)
        pipelines = Pipelines(spec, str(self.p4info).encode() if is_preloaded else None)
        super().__init__(P4Switch(DEVICE, {1: True, 2: True, 3: True}, pipelines, int, is_judged))

    def ready(self) -> "P4Client":
        self.arbitrate(0, 1)
        assert codes(self.set_pipeline()) == [Code.OK]
        return self

    def arbitrate(self, replica: int, election_id: int | None, **more: object) -> Effects:
        fields = {"device_id": DEVICE, **more}
        if election_id is not None:
            fields["election_id"] = {"high": election_id >> 64, "low": election_id % 2**64}
        return self.call("/StreamChannel", replica, STREAM, arbitration=fields)

    def set_pipeline(self, how: str = "VERIFY_AND_COMMIT") -> Effects:
        config = {"p4info": self.p4info, "cookie": {"cookie": 9}}
        fields: Fields = {"action": how, "config": None if how == "COMMIT" else config}
        method = "/SetForwardingPipelineConfig"
        return self.call(method, device_id=DEVICE, election_id={"low": 1}, **fields)

    def write(self, *updates: Fields, election_id: int = 1, **more: Any) -> Effects:
        fields = {"device_id": DEVICE, "election_id": {"low": election_id}, **more}
        return self.call("/Write", updates=updates, **fields)

    def insert(self, *entries: Fields) -> Effects:
        return self.write(*(update("INSERT", each) for each in entries))

    def read(self, kind: str = "table_entry", /, **query: object) -> list[Proto]:
        effects = self.call("/Read", device_id=DEVICE, entities=[{kind: query}])
        assert codes(effects) == [Code.OK]
        replies = (p4.ReadResponse.FromString(decode(data).body) for _, data in effects.messages)
        return [getattr(entity, kind) for reply in replies for entity in reply.entities]
