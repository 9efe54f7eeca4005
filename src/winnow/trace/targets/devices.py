"""The `[p4runtime]` and `[gnmi]` tables, with which the switches serve gRPC and not OpenFlow."""

import re
from typing import Annotated, NamedTuple

from msgspec import Struct

from winnow.protocols.ethernet import ETHERTYPES
from winnow.trace.flaws import FlawError, Keys, check_choice, limited
from winnow.trace.targets.processes import TlsKeys

DEVICE_ADDRESSES = "device_addresses"  # the placeholder that says where the switches listen
# What a match field may be mapped to. An action can set those from the second to the fifth.
HEADERS = (
    "in_port", "eth_dst", "eth_src", "ipv4_dst", "ipv4_src", "eth_type", "ip_proto", "ip_dscp",
    "ip_ttl", "tcp_src", "tcp_dst", "udp_src", "udp_dst", "arp_op", "arp_spa", "arp_tpa",
)  # fmt: skip
OUT_PORT = "out_port"  # what a field of a packet-out may be mapped to
# Each effect that an action may have, with the number of its operands.
_EFFECTS = {
    "forward": 1, "multicast": 1, "flood": 0, "drop": 0, "to-controller": 0,
    "copy-to-controller": 0, "set": 2, "decrement-ttl": 0, "continue": 0,
}  # fmt: skip
DECIDING = ("forward", "multicast", "flood", "drop", "to-controller")  # no later table is looked at


class GnmiSpec(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    tls: bool | TlsKeys = False  # any keys given here are those that the switches show
    persistent: bool = True  # whether a device's configuration outlasts a reboot
    intent: str = ""  # a JSON file with the configuration that each device should come to have


class P4RuntimeSpec(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A P4Info names a program's tables and actions, and this says what they do with a frame."""

    tls: bool | TlsKeys = False
    preloaded: str = ""  # the file of a P4Info that the switches boot with
    tables: tuple[str, ...] = ()  # in the order in which a frame passes them
    fields: dict[str, str] = {}  # each with one of HEADERS, or OUT_PORT
    actions: dict[str, str] = {}  # each with its effects, as in "set eth_dst mac, forward port"
    defaults: dict[str, str] = {}  # the tables' default actions, where the P4Info has none
    first: dict[str, str] = {}  # effects on "arp" or "lldp" that the program has outside its tables
    on_miss: tuple[str, ...] = ()  # tables that the program applies only if no earlier has decided
    unrelated: tuple[str, ...] = ()  # the parts of the program that decide no frame's fate
    cpu_port: Annotated[int, limited("is no port", ge=0, lt=2**32)] | None = None


class Effect(NamedTuple):
    verb: str
    operands: tuple[str, ...]


def effects_in(text: str) -> tuple[Effect, ...]:
    words = (each.split() or [""] for each in text.split(","))
    return tuple(Effect(verb, tuple(operands)) for verb, *operands in words)


def _check_effects(effects: tuple[Effect, ...], keys: Keys) -> None:
    for verb, operands in effects:
        check_choice(verb, _EFFECTS, "an action can have no effect {}", keys)
        if len(operands) != _EFFECTS[verb]:
            example = 'as in "set eth_dst mac, forward port"'
            raise FlawError(keys, f'"{verb}" takes {_EFFECTS[verb]} operands, {example}')
    if sum(each.verb in DECIDING for each in effects) > 1:
        raise FlawError(keys, f"give an action only one of {', '.join(DECIDING)}")


def check_mapping(spec: P4RuntimeSpec) -> None:
    """Checks all that can be checked without the P4Info."""
    for name, header in spec.fields.items():
        keys = ("p4runtime", "fields", name)
        check_choice(header, (*HEADERS, OUT_PORT), "there is no header {}", keys)
    for name, text in spec.actions.items():
        _check_effects(effects_in(text), ("p4runtime", "actions", name))
    for name, text in spec.first.items():
        keys = ("p4runtime", "first", name)
        check_choice(name, ETHERTYPES.values(), "there is no kind of frame {}", keys)
        _check_effects(effects := effects_in(text), keys)
        if not all(word.isdecimal() for each in effects for word in each.operands) or any(
            it.verb == "set" for it in effects
        ):
            raise FlawError(keys, 'only a number can be an operand here, as in "multicast 1"')
    if len({*spec.tables, *spec.unrelated}) < len(spec.tables) + len(spec.unrelated):
        raise FlawError(("p4runtime",), "a name stands twice in `tables` and `unrelated`")
    if spec.preloaded and not re.fullmatch(r"\{here\}/[^{}]+", spec.preloaded):
        remedy = 'name the P4Info like "{here}/p4info.txtpb"'
        raise FlawError(
            ("p4runtime", "preloaded"), f"this is none of the target's files ({remedy})"
        )
