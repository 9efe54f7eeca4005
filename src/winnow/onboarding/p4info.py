"""Writes a target for a P4Runtime controller, with a line for each part of its P4Info.

A header is known by its usual name. What an action does, only the program tells, so those lines
are left for the user. Until they are filled in, a run has no verdict on forwarding.
"""

import json
import re
from collections.abc import Sequence
from pathlib import Path

from winnow.fabric.grpc.p4.pipeline import name_of
from winnow.fabric.grpc.p4.programs import p4info_in
from winnow.fabric.grpc.status import CallError
from winnow.protocols.grpc_definitions import Proto
from winnow.trace.errors import BadInputError

_EXAMPLE_COMMAND = ("{here}/controller", "--switches", "{device_addresses}")
_USUAL_NAMES = {
    "in_port": r"(.*\.)?(ingress|in)port",
    "eth_dst": r".*\.eth(ernet)?\.dst(addr)?",
    "eth_src": r".*\.eth(ernet)?\.src(addr)?",
    "eth_type": r".*\.eth(ernet)?\.(ether|eth)?type",
    "ipv4_dst": r".*\.ipv4\.dst(addr)?",
    "ipv4_src": r".*\.ipv4\.src(addr)?",
    "ip_proto": r".*\.ipv4\.proto(col)?",
    **{f"{it}_{end}": rf".*\.{it}\.{end}port" for it in ("tcp", "udp") for end in ("src", "dst")},
}
_HEAD = """\
# Written from %(source)s. docs/p4runtime.md explains the keys.
name = %(name)s
replicas = %(replicas)d
# It must call the switches at {device_addresses}, which is "1=HOST:PORT,2=HOST:PORT,...".
command = %(command)s

[p4runtime]
# In the order in which they decide a frame's fate, with a table that overrules others first.
# Move those that decide nothing to `unrelated`.
tables = %(tables)s
"""


def _header_of(field: str) -> str:
    plain = field.lower().replace("_", "")
    return next((it for it, names in _USUAL_NAMES.items() if re.fullmatch(names, plain)), "")


def _line(key: str, value: str, hint: str) -> str:
    """A line with no value is a comment."""
    written = f"{json.dumps(key)} = {json.dumps(value)}"
    return written if value else f"# {written}  # {' '.join(hint.split())}"


def _listed(parts: Sequence[str]) -> str:
    return ", ".join(parts) or "none"


def _is_plain(table: Proto) -> bool:
    return all(each.match_type in (each.EXACT, each.LPM) for each in table.match_fields)


def target_text(source: Path, name: str, command: Sequence[str], replicas: int) -> str:
    try:
        p4info = p4info_in(source.read_bytes())
    except (OSError, CallError) as error:
        why = error.text if isinstance(error, CallError) else error.strerror
        raise BadInputError(
            f"{source}: {why} (give the file of p4c's --p4runtime-files)"
        ) from error
    tables = sorted(p4info.tables, key=_is_plain)
    actions = {each.preamble.id: each for each in p4info.actions}
    values = {"name": name, "command": command or _EXAMPLE_COMMAND, "source": source.name}
    values["tables"] = [name_of(each) for each in tables]
    head = _HEAD % ({key: json.dumps(it) for key, it in values.items()} | {"replicas": replicas})
    fields = {each.name: each.bitwidth for table in tables for each in table.match_fields}
    lines = [head, "[p4runtime.fields]"]
    lines += (_line(it, _header_of(it), f"{bits} bits") for it, bits in fields.items())
    lines += ["", '[p4runtime.actions]  # such as "drop", or "set eth_dst mac, forward port"']
    for action in (each for each in actions.values() if name_of(each) != "NoAction"):
        parameters = _listed([each.name for each in action.params])
        lines.append(_line(name_of(action), "", f"its parameters: {parameters}"))
    lines += ["", "[p4runtime.defaults]"]
    for table in tables:
        if not (table.const_default_action_id or table.HasField("initial_default_action")):
            allowed = [name_of(actions[it.id]) for it in table.action_refs if it.id in actions]
            lines.append(_line(name_of(table), "", f"one of: {_listed(allowed)}"))
    return "\n".join([*lines, ""])
