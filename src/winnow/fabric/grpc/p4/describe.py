"""Spells a P4Runtime request or packet out in one line, for people."""

from winnow.fabric.grpc.p4 import others
from winnow.fabric.grpc.p4.arbitration import election_id_of
from winnow.fabric.grpc.p4.entries import entry_of
from winnow.fabric.grpc.p4.pipeline import Operand, Pipeline
from winnow.fabric.grpc.status import CallError
from winnow.fabric.openflow.describe import describe_frame
from winnow.protocols.grpc_calls import P4RUNTIME
from winnow.protocols.grpc_definitions import Proto

UPDATE_TYPES = dict(enumerate(P4RUNTIME.subtypes["WRITE_REQUEST"], 1))
_SHOWN_QUERIES = 8


def request_in_words(name: str, request: Proto, pipeline: Pipeline | None) -> str:
    """All the updates of a write are given, with semicolons between them."""
    match name:
        case "WRITE_REQUEST":
            updates = (_update(each, pipeline) for each in request.updates)
            return "; ".join([*updates, election_id_of(request)])
        case "READ_REQUEST":
            return ", ".join(_query(each, pipeline) for each in request.entities[:_SHOWN_QUERIES])
        case "SET_PIPELINE_REQUEST":
            actions = {number: word for word, number in request.Action.items()}
            return f"{actions.get(request.action, request.action)} {election_id_of(request)}"
    return ""


def packet_in_words(packet: Proto, fields: dict[int, Operand]) -> str:
    known = (
        (fields[it.metadata_id], it.value) for it in packet.metadata if it.metadata_id in fields
    )
    words = (f"{field.name}={int.from_bytes(it[-8:])} " for field, it in known if any(it))
    return "".join(words) + describe_frame(packet.payload)


def _update(update: Proto, pipeline: Pipeline | None) -> str:
    verb, is_delete = UPDATE_TYPES.get(update.type, "update"), update.type == update.DELETE
    try:
        kind, given = others.kind_of(update.entity)
        if kind == "table_entry" and pipeline:
            return f"{verb} {entry_of(pipeline, given, with_action=not is_delete).text}"
        if kind == "multicast_group_entry":
            ports = "" if is_delete else f" ports={','.join(map(str, others.ports_of(given)))}"
            return f"{verb} group={given.multicast_group_id}{ports}"
    except CallError as error:
        return f"{verb} that is wrong: {error.text}"
    return f"{verb} {kind}"


def _query(entity: Proto, pipeline: Pipeline | None) -> str:
    if pipeline and (table := pipeline.tables.get(entity.table_entry.table_id)):
        return f"table={table.name}{' default' * entity.table_entry.is_default_action}"
    return str(entity.WhichOneof("entity"))
