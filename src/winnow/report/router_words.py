"""Retells a result of real routers in their own words, and with the names that a lab gives them.

    link 1-4 goes down                             link 1-4 (spine1 to leaf2) goes down
    A frame ... matches no entry at switch 3.      A packet ... finds no route at router 3 (leaf1).

A trace keeps the switches' words, since violations are compared by them.
"""

import re
from collections.abc import Iterable

from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Lab, Topology

_PHRASES = {
    "A frame from": "A packet from",
    "matches no entry at": "finds no route at",
    "is dropped by an entry at": "meets a route that discards it at",
    "The controller's mistake": "The routers' mistake",
}
_ENTRY = re.compile(r"entry: table=0 priority=(\d+) match=ipv[46]_dst=([^/ ]+)\S* actions=")
_PLACE = re.compile(r"\b(?:switch|replica) (\d+)\b(?!:\d)|\blink (\d+)-(\d+)\b")


def in_routers_words(lines: Iterable[str], target: Target, topology: Topology) -> list[str]:
    """Leaves the lines as they are unless the target has routers."""
    if not target.routers:
        return list(lines)
    names = {str(each.switch): each.name for each in (topology.lab or Lab()).routers}
    groups = dict(enumerate(Layout(target, topology.switches).groups))

    def place(found: re.Match[str]) -> str:
        number, *ends = found.groups()
        if not number:
            is_named = all(each in names for each in ends)
            return f"{found[0]} ({' to '.join(names[it] for it in ends)})" if is_named else found[0]
        if (group := groups.get(int(number))) in target.machines:
            return f"machine {number} ({group})"
        return f"router {number} ({names[number]})" if number in names else f"router {number}"

    def retold(line: str) -> str:
        for words, routers_words in _PHRASES.items():
            line = line.replace(words, routers_words)
        line = re.sub(
            r"(, on \d+ )switch(es)?\):$", lambda it: f"{it[1]}router{'s' * bool(it[2])}):", line
        )
        return _PLACE.sub(place, _ENTRY.sub(r"route: \2/\1, with ", line))

    return list(map(retold, lines))
