"""Parses OpenFlow actions and instructions from their bytes, and prints them as ovs-ofctl does."""

from collections.abc import Iterable, Sequence

from msgspec import Struct

from winnow.fabric.openflow import fields, wire
from winnow.fabric.openflow.wire import (
    Error,
    RefusalError,
    UnsupportedError,
    cached_if_short,
    split_elements,
)

OUTPUT = 0
PUSH_VLAN = 17
POP_VLAN = 18
SET_QUEUE = 21
GROUP = 22
SET_NW_TTL = 23
DEC_NW_TTL = 24
SET_FIELD = 25
# In the order in which an action set is carried out.
ACTION_TYPES = (POP_VLAN, PUSH_VLAN, DEC_NW_TTL, SET_NW_TTL, SET_FIELD, SET_QUEUE, GROUP, OUTPUT)
_UNSUPPORTED_ACTIONS = {
    11: "copy-ttl-out",
    12: "copy-ttl-in",
    15: "set-mpls-ttl",
    16: "dec-mpls-ttl",
    19: "push-mpls",
    20: "pop-mpls",
    26: "push-pbb",
    27: "pop-pbb",
}

GOTO_TABLE = 1
WRITE_METADATA = 2
WRITE_ACTIONS = 3
APPLY_ACTIONS = 4
CLEAR_ACTIONS = 5
METER = 6
INSTRUCTION_TYPES = (GOTO_TABLE, WRITE_METADATA, WRITE_ACTIONS, APPLY_ACTIONS, CLEAR_ACTIONS, METER)

_CHANGED_FIELDS = {POP_VLAN: fields.VLAN_VID, SET_NW_TTL: fields.IP_TTL, DEC_NW_TTL: fields.IP_TTL}
_ACTION_BODY_BYTES = {OUTPUT: 12}  # set-field varies, and all other actions have 4
_INSTRUCTION_BODY_BYTES = {GOTO_TABLE: 4, WRITE_METADATA: 20, CLEAR_ACTIONS: 4, METER: 4}
# Leaves room for the longest match, so that any entry fits in one statistics reply.
_LONGEST_INSTRUCTIONS_BYTES = 64000

PORT_NAMES = {
    wire.PORT_IN_PORT: "in_port",
    wire.PORT_TABLE: "table",
    wire.PORT_NORMAL: "normal",
    wire.PORT_FLOOD: "flood",
    wire.PORT_ALL: "all",
    wire.PORT_CONTROLLER: "controller",
    wire.PORT_LOCAL: "local",
    wire.PORT_ANY: "any",
}
_RESERVED_OUTPUT_PORTS = PORT_NAMES.keys() - {wire.PORT_NORMAL, wire.PORT_ANY}
_ACTION_WORDS = {
    PUSH_VLAN: "push_vlan:{:#x}",
    POP_VLAN: "pop_vlan",
    SET_QUEUE: "set_queue:{}",
    GROUP: "group:{}",
    SET_NW_TTL: "set_ttl:{}",
    DEC_NW_TTL: "dec_ttl",
}


class Action(Struct, frozen=True, gc=False):
    type: int
    argument: int = 0  # the port, group, ethertype, queue, TTL, or the field's new value
    field_number: int = 0  # which field a set-field action sets

    def __str__(self) -> str:
        if self.type == OUTPUT:
            return f"output:{PORT_NAMES.get(self.argument, self.argument)}"
        if self.type == SET_FIELD:
            field = fields.FIELD_BY_NUMBER[self.field_number]
            return f"set_field:{field.show(self.argument)}->{field.name}"
        return _ACTION_WORDS[self.type].format(self.argument)


class Instructions(Struct, frozen=True, gc=False):
    """The instructions of one flow entry, listed in the order in which a switch carries
    them out.
    """

    meter: int | None
    apply: tuple[Action, ...]
    clear: bool
    write: tuple[Action, ...]
    metadata: tuple[int, int] | None  # a value and a mask
    goto: int | None
    out_ports: tuple[int, ...]
    out_groups: tuple[int, ...]
    wire: bytes

    def __str__(self) -> str:
        words = [] if self.meter is None else [f"meter:{self.meter}"]
        words += map(str, self.apply)
        if self.clear:
            words.append("clear_actions")
        if self.write:
            words.append(f"write_actions({show_actions(self.write)})")
        if self.metadata is not None:
            words.append("write_metadata:{:#x}/{:#x}".format(*self.metadata))
        if self.goto is not None:
            words.append(f"goto_table:{self.goto}")
        return ",".join(words) or "drop"


def show_actions(actions: Iterable[Action]) -> str:
    return ",".join(map(str, actions)) or "drop"


def arguments_of(actions: Iterable[Action], action_type: int) -> tuple[int, ...]:
    return tuple(action.argument for action in actions if action.type == action_type)


def as_action_set(actions: Iterable[Action]) -> tuple[Action, ...]:
    """Turns a list of actions into an OpenFlow action set: it keeps the last action of each kind,
    and sorts them into the specification's order. If there is a group action, output is left out.
    """
    latest = {(ACTION_TYPES.index(action.type), action.field_number): action for action in actions}
    if (ACTION_TYPES.index(GROUP), 0) in latest:
        latest.pop((ACTION_TYPES.index(OUTPUT), 0), None)
    return tuple(latest[slot] for slot in sorted(latest))


def require_headers(
    headers: int, apply: Sequence[Action], write: Sequence[Action] = (), inner_tags: int = 0
) -> None:
    """Refuses an action on a header that is not sure to be in a frame with these `headers`.

    Of the actions that are written for later, only set-fields are held to that.
    """
    tags = inner_tags + fields.VLAN_PCP.exists_in(headers)
    for position, action in enumerate((*apply, *write)):
        tags += action.type == PUSH_VLAN
        field = _CHANGED_FIELDS.get(action.type) if position < len(apply) else None
        if action.type == SET_FIELD:
            field = fields.FIELD_BY_NUMBER[action.field_number]
        is_in_tag = field in (fields.VLAN_VID, fields.VLAN_PCP)
        if field and not (tags if is_in_tag else field.exists_in(headers)):
            warning = f"{action} needs a header that the frame may lack"
            raise RefusalError(Error.ACTION_MATCH_INCONSISTENT, warning)
        tags = max(tags - (action.type == POP_VLAN), 0)


def parse_actions(data: bytes) -> tuple[Action, ...]:
    """Parses the actions of a flow entry or a group's bucket, which may not output to TABLE."""
    actions = parse_packet_out_actions(data)
    if Action(OUTPUT, wire.PORT_TABLE) in actions:
        raise RefusalError(Error.ACTION_BAD_OUT_PORT, "only a packet-out may output to TABLE")
    return actions


@cached_if_short
def parse_packet_out_actions(data: bytes) -> tuple[Action, ...]:
    elements = split_elements(data, Error.ACTION_BAD_LEN, "an action")
    return tuple(_parse_action(action_type, body) for action_type, body in elements)


def _parse_action(action_type: int, body: bytes) -> Action:
    if action_type == SET_FIELD:
        return _parse_set_field(body)
    if action_type == wire.EXPERIMENTER:
        warning = "experimenter actions are not supported"
        raise UnsupportedError(Error.ACTION_BAD_EXPERIMENTER, warning)
    if name := _UNSUPPORTED_ACTIONS.get(action_type):
        raise UnsupportedError(Error.ACTION_BAD_TYPE, f"the action {name} is not supported")
    if action_type not in ACTION_TYPES:
        raise RefusalError(Error.ACTION_BAD_TYPE, f"there is no action type {action_type}")
    if len(body) != _ACTION_BODY_BYTES.get(action_type, 4):
        raise RefusalError(Error.ACTION_BAD_LEN, f"action type {action_type} has the wrong length")
    if action_type in (POP_VLAN, DEC_NW_TTL):
        return Action(action_type)
    if action_type == SET_NW_TTL:
        return Action(action_type, body[0])
    if action_type == PUSH_VLAN:
        ethertype = int.from_bytes(body[:2])
        if ethertype not in fields.ETHERTYPES_VLAN:
            raise RefusalError(Error.ACTION_BAD_ARGUMENT, "push-vlan needs 0x8100 or 0x88a8")
        return Action(action_type, ethertype)
    argument = int.from_bytes(body[:4])
    is_output_port = 0 < argument <= wire.PORT_MAX or argument in _RESERVED_OUTPUT_PORTS
    if action_type == OUTPUT and not is_output_port:
        warning = f"output to port {PORT_NAMES.get(argument, argument)} is not supported"
        refusal = UnsupportedError if argument == wire.PORT_NORMAL else RefusalError
        raise refusal(Error.ACTION_BAD_OUT_PORT, warning)
    return Action(action_type, argument)


def _parse_set_field(body: bytes) -> Action:
    field, name, masked = fields.identify_field(body)
    if field is None or not field.settable:
        raise UnsupportedError(Error.ACTION_BAD_SET_TYPE, f"setting {name} is not supported")
    if masked:
        raise RefusalError(Error.ACTION_BAD_SET_ARGUMENT, "set-field takes no mask")
    if body[3] != field.size_bytes or len(body) < 4 + field.size_bytes:
        raise RefusalError(Error.ACTION_BAD_SET_LEN, f"{field.name} has the wrong length")
    value = int.from_bytes(body[4 : 4 + field.size_bytes])
    if value > field.ones:
        raise RefusalError(Error.ACTION_BAD_SET_ARGUMENT, f"{field.name} is set out of range")
    if field is fields.VLAN_VID and not value & fields.VLAN_PRESENT:
        raise RefusalError(Error.ACTION_BAD_SET_ARGUMENT, "vlan_vid is set without OFPVID_PRESENT")
    return Action(SET_FIELD, value, body[2] >> 1)


@cached_if_short
def parse_instructions(data: bytes) -> Instructions:
    if len(data) > _LONGEST_INSTRUCTIONS_BYTES:
        raise RefusalError(Error.ACTION_TOO_MANY, "it has too many actions")
    bodies: dict[int, bytes] = {}
    for kind, body in split_elements(data, Error.INSTRUCTION_BAD_LEN, "an instruction"):
        _check_instruction(kind, body)
        if kind in bodies:
            raise RefusalError(Error.INSTRUCTION_UNSUPPORTED, f"instruction {kind} comes twice")
        bodies[kind] = body
    apply = parse_actions(bodies.get(APPLY_ACTIONS, b"")[4:])
    write = parse_actions(bodies.get(WRITE_ACTIONS, b"")[4:])
    metadata = None
    if WRITE_METADATA in bodies:
        value, mask = divmod(int.from_bytes(bodies[WRITE_METADATA][4:]), 1 << 64)
        metadata = (value & mask, mask)
    return Instructions(
        meter=int.from_bytes(bodies[METER]) if METER in bodies else None,
        apply=apply,
        clear=CLEAR_ACTIONS in bodies,
        write=write,
        metadata=metadata,
        goto=bodies[GOTO_TABLE][0] if GOTO_TABLE in bodies else None,
        out_ports=arguments_of(apply + write, OUTPUT),
        out_groups=arguments_of(apply + write, GROUP),
        wire=data,
    )


def _check_instruction(kind: int, body: bytes) -> None:
    if kind == wire.EXPERIMENTER:
        warning = "experimenter instructions are not supported"
        raise UnsupportedError(Error.INSTRUCTION_BAD_EXPERIMENTER, warning)
    if kind not in INSTRUCTION_TYPES:
        raise RefusalError(Error.INSTRUCTION_UNKNOWN, f"there is no instruction {kind}")
    if len(body) != _INSTRUCTION_BODY_BYTES.get(kind, len(body)):
        raise RefusalError(Error.INSTRUCTION_BAD_LEN, f"instruction {kind} has the wrong length")
