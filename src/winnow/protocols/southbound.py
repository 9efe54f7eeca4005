"""The protocol of every message between a switch and a replica, for the layers that must not know
which one that is.
"""

from winnow.protocols.interface import MessageClass
from winnow.protocols.openflow import OPENFLOW

SOUTHBOUND = OPENFLOW
type_of = SOUTHBOUND.type_of
subtype_of = SOUTHBOUND.subtype_of
class_of = SOUTHBOUND.class_of


def full_type_of(message: bytes) -> str:
    """Names a message's type and any subtype, as in "FLOW_MOD delete" or "BARRIER_REPLY"."""
    subtype = subtype_of(message)
    return f"{type_of(message)} {subtype}" if subtype else type_of(message)


def class_named(name: str | None) -> MessageClass | None:
    """The class of a type such as "FLOW_MOD", which a subtype or a description may follow."""
    return SOUTHBOUND.classes.get(name.partition(" ")[0]) if name else None


def claims_mastership(message: bytes) -> bool:
    return class_of(message) is MessageClass.CLAIM and subtype_of(message) == "master"


def grants_mastership(message: bytes) -> bool:
    return class_of(message) is MessageClass.GRANT and subtype_of(message) == "master"
