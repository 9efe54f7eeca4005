"""The names of OpenFlow 1.3 message types, as selectors spell them: without OFPT_."""

TYPE_NAMES = (
    "HELLO", "ERROR", "ECHO_REQUEST", "ECHO_REPLY", "EXPERIMENTER",
    "FEATURES_REQUEST", "FEATURES_REPLY", "GET_CONFIG_REQUEST", "GET_CONFIG_REPLY", "SET_CONFIG",
    "PACKET_IN", "FLOW_REMOVED", "PORT_STATUS", "PACKET_OUT", "FLOW_MOD",
    "GROUP_MOD", "PORT_MOD", "TABLE_MOD", "MULTIPART_REQUEST", "MULTIPART_REPLY",
    "BARRIER_REQUEST", "BARRIER_REPLY", "QUEUE_GET_CONFIG_REQUEST", "QUEUE_GET_CONFIG_REPLY",
    "ROLE_REQUEST", "ROLE_REPLY", "GET_ASYNC_REQUEST", "GET_ASYNC_REPLY", "SET_ASYNC", "METER_MOD",
)  # fmt: skip

TYPE_NUMBERS = {name: number for number, name in enumerate(TYPE_NAMES)}


def type_name(number: int) -> str:
    """The name of a message type. A controller may send any number, so this never fails."""
    return TYPE_NAMES[number] if 0 <= number < len(TYPE_NAMES) else f"TYPE_{number}"


def type_of(message: bytes) -> str:
    """The type's name for a message as it was on the wire."""
    return type_name(message[1]) if len(message) > 1 else "GARBAGE"
