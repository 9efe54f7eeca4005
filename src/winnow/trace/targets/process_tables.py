"""Reads and checks the target file's `[[process]]`, `[machines]` and `[lists]` tables."""

import re
from collections.abc import Iterator
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from winnow.trace.flaws import FlawError, Keys, convert, suggestion
from winnow.trace.scenarios.kinds import FAULT_KINDS, KINDS
from winnow.trace.targets.layout import Layout, machine_count
from winnow.trace.targets.placeholders import PLACEHOLDERS, placeholders_in
from winnow.trace.targets.processes import CONTROLLER, ChannelSpec, ProcessSpec, Readiness, TlsKeys
from winnow.trace.targets.target import StatePattern, Target

# Each process calls from a loopback address that holds these two numbers in a byte each.
MAX_MACHINES = 250
MAX_PROCESSES = 32
MAX_PORTS = 16  # of one process

_NAME = re.compile(r"[A-Za-z][\w-]{0,39}", re.ASCII)


class ProcessTable(Struct, forbid_unknown_fields=True):
    name: str
    command: tuple[str, ...]
    on: str = ""
    prepare: tuple[str, ...] = ()
    env: dict[str, str] = {}
    logs: tuple[str, ...] = ()
    ports: dict[str, Any] = {}  # a framing, or a table
    ready: Readiness = Readiness()
    needs: tuple[str, ...] = ()
    spared: tuple[str, ...] = ()
    state: tuple[StatePattern, ...] = ()


def processes_in(tables: tuple[ProcessTable, ...]) -> tuple[ProcessSpec, ...]:
    return tuple(
        ProcessSpec(
            name=table.name,
            command=table.command,
            on=table.on,
            prepare=table.prepare,
            env=table.env,
            logs=table.logs,
            ports={
                port: _channel_of(written, ("process", index, "ports", port))
                for port, written in table.ports.items()
            },
            ready=table.ready,
            needs=table.needs,
            spared=table.spared,
        )
        for index, table in enumerate(tables)
    )


def states_in(tables: tuple[ProcessTable, ...]) -> tuple[StatePattern, ...]:
    return tuple(replace(state, process=table.name) for table in tables for state in table.state)


def _channel_of(written: object, keys: Keys) -> ChannelSpec:
    try:
        return convert({"framing": written} if isinstance(written, str) else written, ChannelSpec)
    except FlawError as flaw:
        raise FlawError(keys, f'port "{keys[-1]}": {flaw}') from flaw


def own_placeholders(target: Target) -> list[str]:
    """Those that this target's ports and lists add."""
    ports = Layout(target).channels
    suffixes = ("port", "address", "addresses")
    return [*(f"{port}_{suffix}" for port in ports for suffix in suffixes), *target.lists]


def process_texts(target: Target) -> Iterator[tuple[Keys, str]]:
    """Every text in these tables that takes placeholders."""
    for index, process in enumerate(target.processes):
        yield from _texts_of(process, ("process", index))
    yield from ((("lists", name), text) for name, text in target.lists.items())
    yield from _key_files(target.peers.tls, ("peers", "tls"))
    yield from _key_files(target.openflow.tls, ("openflow", "tls"))


def _texts_of(process: ProcessSpec, keys: Keys) -> Iterator[tuple[Keys, str]]:
    for field in ("command", "prepare", "logs"):
        yield from (((*keys, field, at), text) for at, text in enumerate(getattr(process, field)))
    yield from (((*keys, "env", name), text) for name, text in process.env.items())
    yield from (((*keys, "ready"), word) for word in process.ready.command)
    for port, channel in process.ports.items():
        yield from _key_files(channel.tls, (*keys, "ports", port))


def _key_files(tls: bool | TlsKeys, keys: Keys) -> Iterator[tuple[Keys, str]]:
    if isinstance(tls, TlsKeys):
        yield from ((keys, path) for path in (tls.cert, tls.key, tls.client_cert, tls.client_key))


def check_processes(target: Target) -> None:
    """Raises FlawError unless they make a Layout that can be run."""
    if not (target.command or any(not each.on for each in target.processes)):
        raise FlawError(("command",), "the command is empty (list the program and its arguments)")
    if min(target.machines.values(), default=1) < 1 or machine_count(target) > MAX_MACHINES:
        raise FlawError(("machines",), f"choose 1 or more of each, and {MAX_MACHINES} in all")
    if len(target.processes) > MAX_PROCESSES:
        raise FlawError(("process",), f"there are more than {MAX_PROCESSES} processes")
    names = {CONTROLLER} if target.command else set()
    ports = {"openflow", "api"}
    for index, process in enumerate(target.processes):
        keys: Keys = ("process", index)
        _claim_name(process.name, names, (*keys, "name"))
        _check_process(process, target, keys)
        for port, channel in process.ports.items():
            _claim_name(port, ports, (*keys, "ports", port))
            _check_channel(channel, (*keys, "ports", port))
    for group in set(target.machines) - {each.on for each in target.processes if each.on}:
        raise FlawError(("machines", group), f'no process runs on "{group}" (give one `on`)')
    _check_channel(target.peers, ("peers",))
    layout = Layout(target)
    for index, process in enumerate(target.processes):
        _check_needs(process, layout, ("process", index, "needs"))
        _check_own_ports(process, layout, ("process", index))
    taken = {*PLACEHOLDERS, *own_placeholders(target)[: 3 * len(layout.channels)]}
    for name in target.lists:
        _claim_name(name, taken, ("lists", name))
        _check_list(target.lists[name], layout, ("lists", name))
    for index, state in enumerate(target.states):
        if state.process and state.process not in names:
            remedy = suggestion(state.process, names)
            raise FlawError(("state", index), f'there is no process "{state.process}" ({remedy})')


def _claim_name(name: str, taken: set[str], keys: Keys) -> None:
    if not _NAME.fullmatch(name):
        raise FlawError(keys, f'"{name}" is no name (use a letter, then letters, digits, - and _)')
    if name in taken:
        raise FlawError(keys, f'the name "{name}" is taken (choose another)')
    taken.add(name)


def _check_process(process: ProcessSpec, target: Target, keys: Keys) -> None:
    if not process.command:
        raise FlawError((*keys, "command"), "the command is empty (list the program first)")
    if process.on and process.on not in target.machines:
        remedy = suggestion(process.on, target.machines)
        raise FlawError((*keys, "on"), f'there is no "{process.on}" under [machines] ({remedy})')
    kinds = [name for name in FAULT_KINDS if "process" in KINDS[name].optional]
    for kind in process.spared:
        if kind not in kinds:
            remedy = suggestion(kind, kinds)
            raise FlawError((*keys, "spared"), f'"{kind}" is no fault of a process ({remedy})')
    if len(process.ports) > MAX_PORTS:
        raise FlawError((*keys, "ports"), f"a process may have {MAX_PORTS} ports at most")


def _check_channel(channel: ChannelSpec, keys: Keys) -> None:
    length = (channel.offset, channel.width, channel.byte_order, channel.uncounted)
    if channel.framing != "length" and length != (0, 4, "big", None):
        raise FlawError(keys, 'only `framing = "length"` has an offset, a width and so on')
    if not (1 <= channel.width <= 8 and channel.offset >= 0 and (channel.uncounted or 0) >= 0):
        raise FlawError(keys, "a length is 1 to 8 bytes wide, and no count of bytes is negative")


def _check_list(text: str, layout: Layout, keys: Keys) -> None:
    ports = [port for port, owner in layout.owners.items() if not owner.on]
    allowed = ["replica", "openflow_port", "api_port"]
    allowed += [f"{port}_{suffix}" for port in ports for suffix in ("port", "address")]
    for name in placeholders_in(text):
        if name not in allowed:
            raise FlawError(keys, f"a list cannot use {{{name}}} ({suggestion(name, allowed)})")


def _check_needs(process: ProcessSpec, layout: Layout, keys: Keys) -> None:
    fellows = [name for name, each in layout.processes.items() if each.on == process.on]
    needed = list(dict.fromkeys(process.needs))
    for name in needed:
        if name == process.name:
            raise FlawError(keys, f'"{name}" would wait for itself (break the circle of `needs`)')
        if name not in fellows:
            remedy = suggestion(name, fellows)
            raise FlawError(keys, f'there is no process "{name}" on its machine ({remedy})')
        needed += [each for each in layout.processes[name].needs if each not in needed]


def _check_own_ports(process: ProcessSpec, layout: Layout, keys: Keys) -> None:
    own = layout.processes[process.name].ports
    if process.ready.port and process.ready.port not in own:
        remedy = suggestion(process.ready.port, own)
        raise FlawError((*keys, "ready"), f'it has no port "{process.ready.port}" ({remedy})')
    for text_keys, text in _texts_of(process, keys):
        for name in placeholders_in(text):
            port, _, suffix = name.rpartition("_")
            is_elsewhere = port in layout.owners and layout.owners[port].on != process.on
            if is_elsewhere and suffix in ("port", "address"):
                raise FlawError(
                    text_keys, f'its machine has no port "{port}" (use {{{port}_addresses}})'
                )
