"""What is special about a target with `[routers]`, whose processes run once for each switch.

A router is a machine with its switch's number, so "replica 7" in a scenario is the router of switch
7. The target thus fits any topology, and a search can leave switches out and renumber nothing. Only
one with `[routers.nodes]` is made for one lab. Its [machines], such as a manager, are 250 and up.
"""

import re
from ipaddress import IPv4Interface
from typing import Any

from winnow.trace.flaws import FlawError, check_choice
from winnow.trace.scenarios.kinds import FAILURE_OF
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.layout import most_routers
from winnow.trace.targets.reach import BROADCAST
from winnow.trace.targets.target import Target

_DEFAULTS: dict[str, dict[str, object]] = {
    # Plain routing knows no tenants, so `isolation` is judged only if the target lists it.
    "check": {"invariants": ("crash", "exception", "loop", "blackhole")},
    # A host is an address on its router's port, so no announcement of a move can be missed.
    "fuzz": {"finds_silent_hosts": True},
}

# The messages of these protocols have no port, and are on channels of these names.
LINK_STATE_CHANNELS = ("ospf", "isis")

_OF_LINKS = ("link-down", "link-silent", "link-lossy")
_OF_THE_NETWORK = (*_OF_LINKS, "switch-down", "port-down", "host-move")
_OF_PROCESSES = ("controller-crash", "controller-stop", "controller-pause")
_OF_MESSAGES = ("partition", "channel-reset", "channel-slow", "drop", "hold")
_OTHERS = ("run", "apply", "invoke", "settle")


def suits_routers(line: Line) -> bool:
    """Whether routers can have this input. They have no control channel, and no host's frames."""
    kind = FAILURE_OF.get(line.do, line.do)
    if kind in _OF_MESSAGES:
        return line.switch is None
    return kind in (*_OF_THE_NETWORK, *_OF_PROCESSES, *_OTHERS)


def with_defaults_of_routers(document: dict[str, Any]) -> dict[str, Any]:
    """Takes a parsed target file, and fills in the defaults that differ if it has routers."""
    return document | {
        name: defaults | table
        for name, defaults in _DEFAULTS.items()
        if "routers" in document and isinstance(table := document.get(name, {}), dict)
    }


def check_routers(target: Target) -> None:
    """Raises FlawError if the rest of the target does not go with its `[routers]` table."""
    if not target.routers:
        return
    blank = Target()
    for key in ("replicas", "lists", "openflow", "peers", "prepare", "command"):
        if getattr(target, key) != getattr(blank, key):
            remedy = "each [[process]] runs once for each switch, so remove it"
            raise FlawError((key,), f"`{key}` does not go with [routers] ({remedy})")
    for index, process in enumerate(target.processes):
        for key in (key for key in ("sysctls", "networks") if getattr(process, key)):
            what = f"`{key}` does not go with [routers] (set a router's network up in `prepare`)"
            raise FlawError(("process", index, key), what)
        for name in (name for name, channel in process.ports.items() if not channel.port):
            remedy = 'write it like { port = 179, framing = "bgp" }'
            keys = ("process", index, "ports", name)
            raise FlawError(keys, f'a router\'s port "{name}" needs its number ({remedy})')
    _check_nodes(target)
    if forwarder := target.routers.forwarder:
        names = [each.name for each in target.processes if not each.on]
        check_choice(forwarder, names, "the routers have no process {}", ("routers", "forwarder"))
    if "one-master" in target.check.invariants:
        raise FlawError(("check", "invariants"), 'routers have no master (remove "one-master")')
    if BROADCAST in target.check.traffic:
        raise FlawError(("check", "traffic"), "routers pass no broadcast on (remove it)")
    for name in target.routers.files:
        if not re.fullmatch(r"\w[\w.-]{0,100}", name, re.ASCII):
            remedy = 'write it like "frr.conf", with the quotes'
            raise FlawError(("routers", "files", name), f'"{name}" is no file name ({remedy})')


def _check_nodes(target: Target) -> None:
    names, numbers = [each.name for each in target.processes if not each.on], set[int]()
    for name, node in target.nodes.items():
        keys = ("routers", "nodes", name)
        if not re.fullmatch(r"\w[\w.-]{0,62}", name, re.ASCII):
            raise FlawError(keys, f'"{name}" is no host name (use letters, digits and dashes)')
        if node.switch in numbers or node.switch > most_routers(target):
            remedy = f"give each node its own, up to {most_routers(target)}"
            raise FlawError((*keys, "switch"), f"{name} cannot be switch {node.switch} ({remedy})")
        numbers.add(node.switch)
        if not node.processes:
            raise FlawError((*keys, "processes"), f"{name} runs nothing (list a [[process]])")
        for process in node.processes:
            check_choice(process, names, "the routers have no process {}", (*keys, "processes"))
        for process, command in node.commands.items():
            check_choice(process, node.processes, "it runs no process {}", (*keys, "commands"))
            if not command:
                raise FlawError((*keys, "commands"), f'"{process}" has no command (give one)')
        try:
            IPv4Interface(node.management or 0)
        except ValueError as error:
            what = f'"{node.management}" is no address (write it like 172.20.20.2/24)'
            raise FlawError((*keys, "management"), what) from error
    for index, each in enumerate(target.processes if target.nodes else ()):
        if each.image and not each.on:
            raise FlawError(("process", index, "image"), "in a lab, give each node its `image`")
