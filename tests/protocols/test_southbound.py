"""The answers that the layers above get about a message between a switch and a replica."""

import pytest

from winnow.fabric.switches.commands import COMMANDS
from winnow.protocols.interface import MessageClass
from winnow.protocols.openflow import TYPE_NAMES
from winnow.protocols.southbound import SOUTHBOUND, class_named, class_of


def test_every_type_of_openflow_message_has_a_class() -> None:
    assert sorted(SOUTHBOUND.classes) == sorted(TYPE_NAMES)


def test_the_writes_are_what_a_switch_refuses_a_slave_but_for_frames() -> None:
    assert set(SOUTHBOUND.types_of(MessageClass.WRITE, MessageClass.FRAME_OUT)) == set(COMMANDS)


def test_a_subtype_or_a_description_does_not_change_a_class() -> None:
    assert class_named("FLOW_MOD add table=0") is class_named("FLOW_MOD") is MessageClass.WRITE


@pytest.mark.parametrize("number", range(len(TYPE_NAMES) + 1))
def test_a_message_that_is_cut_short_names_no_entry_and_no_timeout(number: int) -> None:
    message = bytes((4, number, 0, 8))
    assert (SOUTHBOUND.entry_of(message), SOUTHBOUND.age_at_timeout_s(message)) == (None, 0)
    assert (class_of(message) is None) == (number == len(TYPE_NAMES))
