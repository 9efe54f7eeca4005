"""Which messages and log lines bear on a violation: those that name what its witness names."""

import re

from winnow.report.why.happenings import Happening
from winnow.trace.events import Trace
from winnow.trace.violation import Witness

_MOST_HOPS = 6
_WRITES = ("FLOW_MOD", "FLOW_REMOVED", "GROUP_MOD")


class Suspects:
    def __init__(self, trace: Trace) -> None:
        violation = trace.summary.violation
        witness = violation.witnesses[0] if violation else Witness("", "", "")
        self.witness = witness
        self.is_about_roles = violation is not None and violation.invariant == "one-master"
        is_placed = violation is not None and violation.invariant != "crash"
        named = re.findall(r"(?<![:\d])\d{1,20}", witness.place) if is_placed else []
        path = [hop.switch for hop in witness.path[-_MOST_HOPS:]]
        # Those whose tables or roles may be at fault, the likeliest last.
        self.switches: list[int] = path or [*map(int, named)]
        self._match = "".join(re.findall(r" match=\S+", witness.entry)[:1])
        self._groups = [f"group={each}" for each in re.findall(r"group:(\d+)", witness.entry)]
        hosts = {host.name: host for host in trace.header.topology.hosts}
        self._addresses = [
            address
            for host in map(hosts.get, witness.hosts[1:2])
            if host is not None
            for address in (host.mac, host.ip)
        ]
        words = [*self._addresses, *witness.hosts[1:]]
        if witness.place.startswith("link ") and len(named) == 2:
            words += ["-".join(named), "-".join(reversed(named))]
        elif is_placed and witness.place.startswith(("port ", "switch ")):
            words.append(witness.place.removeprefix("port "))
        if self.is_about_roles:  # as a message between replicas would name the switch
            words += [
                f"{key}{sign}{each}"
                for key in ("dpid", "switch")
                for sign in (":", ": ", "=")
                for each in named
            ]
        if witness.kind == "leak" and witness.path:  # which is let in as much as it is let out
            words += [*witness.hosts[:1], f"{witness.path[0].switch}:{witness.path[0].in_port}"]
        self._words = _any_of(words)
        self._addressee = _any_of(self._addresses)
        self._sender = hosts.get(witness.hosts[0]) if witness.hosts else None

    def includes(self, happening: Happening) -> bool:
        if happening.kind in ("openflow", "connection"):
            return self.is_at_a_switch(happening.switch, happening.text)
        return self.first_mention(happening.text) is not None

    def is_at_a_switch(self, switch: int | None, text: str) -> bool:
        """Whether an OpenFlow message bears on what a switch of the witness does with its frame."""
        if switch not in self.switches:
            return False
        if self.is_about_roles:
            return text.startswith(("ROLE_", "ERROR", "connection"))
        if not text.startswith(_WRITES):
            return False
        bare = re.sub(r" \([^)]*\)", "", text) + " "
        if text.startswith("GROUP_MOD"):
            return any(f"{group} " in bare for group in (*self._groups, "group=all"))
        is_wipe = text.startswith("FLOW_MOD delete ") and " match=any " in bare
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


def _any_of(words: list[str]) -> re.Pattern[str] | None:
    choices = "|".join(re.escape(word) for word in words if word)
    return re.compile(rf"(?<![\w.:-])(?:{choices})(?![\w-]|[.:]\d)") if choices else None
