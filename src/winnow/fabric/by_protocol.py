"""Chooses the switch and the wording that go with a target's or a message's protocol."""

from winnow.fabric.openflow import describe
from winnow.protocols.grpc_calls import decode
from winnow.protocols.southbound import is_grpc


def describe_message(data: bytes) -> str:
    """Returns the type and the main fields of a message between a switch and a replica."""
    if not is_grpc(data):
        return describe.describe_message(data)
    message = decode(data)
    return f"{message.type} {message.words}".rstrip()
