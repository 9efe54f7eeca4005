"""The entities of P4Runtime other than table entries. Of these only multicast groups and action
profiles take part in forwarding, and the rest are stored and read back.
"""

from collections.abc import Iterator
from typing import NamedTuple

from winnow.fabric.grpc.p4.entries import number_in, read_action
from winnow.fabric.grpc.p4.pipeline import Operand, Pipeline
from winnow.fabric.grpc.status import CallError, Code, invalid
from winnow.protocols.grpc_definitions import Proto, p4

_OF_THE_ENGINE = ("multicast_group_entry", "clone_session_entry")
_PORT = Operand("a replica's port", 32)
_MOST_CELLS = 1 << 20


class EntityKind(NamedTuple):
    ids: tuple[str, ...]  # the fields that tell one from another. The first may name a part
    parts: str = ""  # the list of the P4Info that holds that part
    is_fixed: bool = False  # it always exists, and can only be modified
    is_harmless: bool = False  # it cannot decide a frame's fate, or only by way of a table entry


KINDS = {
    "multicast_group_entry": EntityKind(("multicast_group_id",), is_harmless=True),
    "clone_session_entry": EntityKind(("session_id",)),
    "action_profile_member": EntityKind(
        ("action_profile_id", "member_id"), "action_profiles", False, True
    ),
    "action_profile_group": EntityKind(
        ("action_profile_id", "group_id"), "action_profiles", False, True
    ),
    "digest_entry": EntityKind(("digest_id",), "digests"),
    "value_set_entry": EntityKind(("value_set_id",), "value_sets", is_fixed=True),
    "counter_entry": EntityKind(
        ("counter_id", "index"), "counters", is_fixed=True, is_harmless=True
    ),
    "meter_entry": EntityKind(("meter_id", "index"), "meters", is_fixed=True),
    "register_entry": EntityKind(("register_id", "index"), "registers", is_fixed=True),
}
OtherKey = tuple[str, tuple[int, ...]]  # its kind and its ids


def kind_of(entity: Proto) -> tuple[str, Proto]:
    """Names what an Entity holds, as in "table_entry", and returns that too."""
    kind = entity.WhichOneof("entity")
    if kind == "packet_replication_engine_entry":
        entity = entity.packet_replication_engine_entry
        kind = entity.WhichOneof("type")
    if kind is None:
        raise invalid("an entity is empty")
    return kind, getattr(entity, kind)


def entity_of(kind: str, content: Proto) -> Proto:
    if kind in _OF_THE_ENGINE:
        return p4.Entity(packet_replication_engine_entry={kind: content})
    return p4.Entity(**{kind: content})


def wanted_ids(kind: str, given: Proto) -> list[int | None]:
    """The ids that an entity gives, with None for each wildcard."""
    return [
        (given.index.index if given.HasField("index") else None)
        if name == "index"
        else getattr(given, name) or None
        for name in KINDS[kind].ids
    ]


def parts_named(pipeline: Pipeline, kind: str, given: Proto) -> list[Proto]:
    """The parts of the P4Info that an entity may be about."""
    if not KINDS[kind].parts:
        return []
    wanted, parts = wanted_ids(kind, given)[0], getattr(pipeline.p4info, KINDS[kind].parts)
    found = [each for each in parts if wanted in (None, each.preamble.id)]
    if wanted and not found:
        raise CallError(Code.NOT_FOUND, f"the pipeline has no {KINDS[kind].ids[0]} {wanted}")
    return found


def fixed_keys(pipeline: Pipeline, kind: str, given: Proto) -> Iterator[OtherKey]:
    """The cells or the value sets that an entity names."""
    for part in parts_named(pipeline, kind, given):
        if "index" not in KINDS[kind].ids:
            yield kind, (part.preamble.id,)
            continue
        index = wanted_ids(kind, given)[1]
        if index is None and part.size > _MOST_CELLS:
            raise CallError(Code.RESOURCE_EXHAUSTED, "name the cells of so large an array")
        if index is not None and not 0 <= index < part.size:
            raise CallError(Code.OUT_OF_RANGE, f"there is no index {index}")
        for each in range(part.size) if index is None else [index]:
            yield kind, (part.preamble.id, each)


def with_ids(key: OtherKey, content: Proto) -> Proto:
    """A copy of a cell's content, for the cell that has this key."""
    copy = type(content)()
    copy.CopyFrom(content)
    setattr(copy, KINDS[key[0]].ids[0], key[1][0])
    if "index" in KINDS[key[0]].ids:
        copy.index.index = key[1][1]
    return copy


def check_content(pipeline: Pipeline, kind: str, given: Proto) -> str:
    """Checks an entity that is written, and returns any doubt of it."""
    if kind in _OF_THE_ENGINE:
        ports_of(given)
        if any(each.backup_replicas for each in given.replicas):
            return "a backup replica cannot be mapped"
    elif kind == "action_profile_member":
        _, doubt = read_action(pipeline, given.action)
        profiles = {each.info.implementation_id for each in pipeline.order}
        return doubt if given.action_profile_id in profiles else ""
    if KINDS[kind].is_harmless or pipeline.is_unrelated(kind):
        return ""
    doubts = (pipeline.doubt_of(kind, each) for each in parts_named(pipeline, kind, given))
    return next(doubts, f'nothing maps a "{kind}"')


def ports_of(group: Proto) -> tuple[int, ...]:
    """The port of each copy that a multicast group makes."""
    copies = [(_port_of(each), each.instance) for each in group.replicas]
    if len(set(copies)) < len(copies):
        raise invalid("two replicas have the same port and instance")
    return tuple(port for port, _ in copies)


def _port_of(replica: Proto) -> int:
    if replica.HasField("egress_port"):  # as before version 1.4
        return int(replica.egress_port)
    return number_in(replica.port, _PORT)
