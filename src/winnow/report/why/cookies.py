"""Finds the flow entry that a delete by cookie removes.

Without this, such a message would read as if it deleted every entry of the switch.
"""

import re
from collections import defaultdict
from functools import cached_property

from winnow.fabric.openflow.describe import describe_message
from winnow.fabric.switches import tables
from winnow.protocols.southbound import type_of
from winnow.trace.events import Fate, Message, Trace

_BY_COOKIE = re.compile(r"FLOW_MOD delete table=all match=any cookie=(0x\w+)/(0x\w+)")


class Cookies:
    def __init__(self, trace: Trace) -> None:
        self._records = trace.records

    def describe(self, message: Message) -> str:
        """Describes a FLOW_MOD that deletes by a cookie which only one entry ever had.

        Returns "" for any other message.
        """
        if not _is_flow_mod(message, tables.DELETE):
            return ""
        found = _BY_COOKIE.fullmatch(describe_message(message.data))
        if found is None:
            return ""
        cookie, mask = (int(each, 16) for each in found.groups())
        adds = [each for each in self._adds[message.dest] if each.time_us <= message.time_us]
        named = [at for at, each in enumerate(adds) if not (_cookie_of(each) ^ cookie) & mask]
        entries = {_entry_of(adds[at]) for at in named}
        if len(entries) != 1:
            return ""
        (entry,) = entries
        place = entry.partition(" actions=")[0]
        if any(_entry_of(each).startswith(f"{place} ") for each in adds[named[-1] + 1 :]):
            return "FLOW_MOD delete by the cookie of one entry, which an add has since replaced"
        return f"FLOW_MOD delete by cookie: {entry}"

    @cached_property
    def _adds(self) -> dict[int, list[Message]]:
        by_switch = defaultdict(list)
        for each in self._records:
            if type(each) is Message and each.fate != Fate.LOST and _is_flow_mod(each, tables.ADD):
                by_switch[each.dest].append(each)
        return by_switch


def _is_flow_mod(message: Message, command: int) -> bool:
    data = message.data
    is_one = message.dest >= 0 and len(data) >= tables.FLOW_MOD.size and type_of(data) == "FLOW_MOD"
    return is_one and tables.FLOW_MOD.unpack_from(data)[3] == command


def _cookie_of(add: Message) -> int:
    return int(tables.FLOW_MOD.unpack_from(add.data)[0])


def _entry_of(add: Message) -> str:
    return describe_message(add.data).removeprefix("FLOW_MOD add ")
