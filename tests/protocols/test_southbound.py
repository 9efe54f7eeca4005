"""The answers that the layers above get about a message between a switch and a replica."""

import pytest

from winnow.fabric.switches.commands import COMMANDS
from winnow.protocols.grpc_calls import MARK, P4RUNTIME, CallMessage, decode
from winnow.protocols.interface import MessageClass
from winnow.protocols.openflow import OPENFLOW, TYPE_NAMES
from winnow.protocols.southbound import SOUTHBOUND, class_named, class_of, full_type_of


def test_every_type_of_openflow_message_has_a_class() -> None:
    assert sorted(OPENFLOW.classes) == sorted(TYPE_NAMES)


def test_the_writes_are_what_a_switch_refuses_a_slave_but_for_frames() -> None:
    assert set(OPENFLOW.types_of(MessageClass.WRITE, MessageClass.FRAME_OUT)) == set(COMMANDS)


def test_a_subtype_or_a_description_does_not_change_a_class() -> None:
    assert class_named("FLOW_MOD add table=0") is class_named("FLOW_MOD") is MessageClass.WRITE


@pytest.mark.parametrize("number", range(len(TYPE_NAMES) + 1))
def test_a_message_that_is_cut_short_names_no_entry_and_no_timeout(number: int) -> None:
    message = bytes((4, number, 0, 8))
    assert (SOUTHBOUND.entry_of(message), SOUTHBOUND.age_at_timeout_s(message)) == (None, 0)
    assert (class_of(message) is None) == (number == len(TYPE_NAMES))


def test_a_type_that_two_protocols_share_means_the_same_in_both() -> None:
    for name in OPENFLOW.classes.keys() & P4RUNTIME.classes.keys():
        assert OPENFLOW.classes[name] is P4RUNTIME.classes[name]
        assert OPENFLOW.subtypes.get(name) == P4RUNTIME.subtypes.get(name)


def test_a_grpc_message_is_named_without_its_protobuf() -> None:
    words = "insert table=l2 match=dst=1 actions=drop; election_id=3"
    message = CallMessage("WRITE_REQUEST", 7, b"body", "insert", words)
    data = message.encode()
    assert (decode(data), full_type_of(data)) == (message, "WRITE_REQUEST insert")
    assert class_of(data) is MessageClass.WRITE
    assert SOUTHBOUND.entry_of(data) == (0, 0, b"table=l2 match=dst=1", b" actions=drop")


@pytest.mark.parametrize("rest", [b"", b"\xff", b"\x14\xff", b"\x14" + b"\xff" * 20])
def test_garbage_that_begins_like_a_grpc_message_names_no_entry(rest: bytes) -> None:
    message = bytes((MARK,)) + rest
    assert (SOUTHBOUND.entry_of(message), SOUTHBOUND.subtype_of(message)) == (None, None)
