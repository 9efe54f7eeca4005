"""Picks out the messages and log lines that bear on a violation, because they name its link, switch
or hosts.
"""

import re
from itertools import product

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_named
from winnow.trace.events import Trace
from winnow.trace.targets.target import AT_ONCE
from winnow.trace.violation import Witness

_MOST_HOPS = 6
_BATCHES = ("WRITE_REQUEST", "GNMI_SET_REQUEST")


class Suspects:
    def __init__(self, trace: Trace) -> None:
        violation = trace.summary.violation
        witness = violation.witnesses[0] if violation else Witness("", "", "")
        self.witness = witness
        self.is_about_roles = violation is not None and violation.invariant == "one-master"
        is_placed = violation is not None and violation.invariant not in AT_ONCE
        named = re.findall(r"(?<![:\d])\d{1,20}", witness.place) if is_placed else []
        # The switches that the violation's place names, such as 7 and 9 in "link 7-9".
        self.named: list[int] = [] if witness.kind == "custom" else [*map(int, named)]
        path = [hop.switch for hop in witness.path[-_MOST_HOPS:]]
        # Those whose tables or roles may be at fault, the likeliest last.
        self.switches: list[int] = path or [*map(int, named)]
        self._match = "".join(re.findall(r" match=\S+", witness.entry)[:1])
        self._groups = [f"group={each}" for each in re.findall(r"group:(\d+)", witness.entry)]
        hosts = {host.name: host for host in trace.header.topology.hosts}
        addressee = hosts.get(witness.hosts[1]) if witness.hosts[1:] else None
        addresses = [addressee.mac, addressee.ip] if addressee else []
        words = [*addresses, *witness.hosts[1:]]
        if witness.place.startswith("link ") and len(named) == 2:
            words += ["-".join(named), "-".join(reversed(named))]
        elif is_placed and witness.place.startswith(("port ", "switch ")):
            words.append(witness.place.removeprefix("port "))
        if self.is_about_roles:  # as a message between replicas would name the switch
            words += map("".join, product(("dpid", "switch"), (":", ": ", "="), named))
        if witness.kind == "leak" and witness.path:  # which is let in as much as it is let out
            words += [*witness.hosts[:1], f"{witness.path[0].switch}:{witness.path[0].in_port}"]
        self._words = _any_of(words)
        self._addressee = _any_of(addresses)
        self._sender = hosts.get(witness.hosts[0]) if witness.hosts else None

    def is_at_a_switch(self, switch: int | None, text: str) -> bool:
        """Says whether a southbound message affects what a switch on the broken path does with
        the lost frame.
        """
        if switch not in self.switches:
            return False
        if self.is_about_roles:
            return text.startswith(("ROLE_", "ARBITRATION_", "STREAM_END", "ERROR", "connection"))
        if class_named(text) not in (MessageClass.WRITE, MessageClass.REMOVAL):
            return False
        return any(self._affects_the_frame(switch, each) for each in updates_in(text))

    def narrowed(self, switch: int, text: str) -> str:
        """Leaves out the updates of a gRPC batch that have no bearing on the lost frame."""
        if len(updates := updates_in(text)) == 1:
            return text
        ids = [each for each in updates[-1:] if " election_id=" in each]
        kept = [each for each in updates if self._affects_the_frame(switch, each)]
        parts = [each.partition(" ")[2] for each in kept]
        parts += [f"and {others} more"] if (others := len(updates) - len(kept + ids)) else []
        parts += [each.partition(" ")[2] for each in ids]
        return f"{text.partition(' ')[0]} {'; '.join(parts)}"

    def _affects_the_frame(self, switch: int | None, text: str) -> bool:
        bare = re.sub(r" \([^)]*\)", "", text) + " "
        if re.match(r"WRITE_REQUEST \w+ group=", text):  # an entry does not say that it uses one
            return self.witness.kind == "dead-group"
        if text.startswith("GROUP_MOD"):
            return any(f"{group} " in bare for group in (*self._groups, "group=all"))
        is_wipe = text.startswith("FLOW_MOD delete ") and " match=any " in bare
        is_wipe |= text.startswith("SET_PIPELINE_REQUEST")
        is_entrys = bool(self._match) and f"{self._match} " in bare and switch in self.switches[-2:]
        return is_wipe or is_entrys or self._may_match_the_frame(bare)

    def first_mention(self, text: str) -> int | None:
        found = self._words.search(text) if self._words else None
        return found.start() if found else None

    def _may_match_the_frame(self, text: str) -> bool:
        sender = self._sender
        sources = set(re.findall(r"_src=([^,\s]+)", text))
        is_from_another = sender is not None and bool(sources - {sender.mac, sender.ip})
        return bool(self._addressee and self._addressee.search(text)) and not is_from_another


def updates_in(text: str) -> list[str]:
    """Words each update of a gRPC batch as a message of its own. Others stay as they are."""
    kind, _, updates = text.partition(" ")
    return [f"{kind} {each}" for each in updates.split("; ")] if kind in _BATCHES else [text]


def _any_of(words: list[str]) -> re.Pattern[str] | None:
    choices = "|".join(re.escape(word) for word in words if word)
    return re.compile(rf"(?<![\w.:-])(?:{choices})(?![\w-]|[.:]\d)") if choices else None
