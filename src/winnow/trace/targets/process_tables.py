"""Checks the `[[process]]`, `[machines]` and `[lists]` tables of a target."""

from winnow.trace.flaws import FlawError, Keys, check_choice, claim_name, suggestion
from winnow.trace.scenarios.kinds import FAULT_KINDS, KINDS
from winnow.trace.targets.devices import DEVICE_ADDRESSES, check_mapping
from winnow.trace.targets.layout import ADDRESS_PLACEHOLDERS, Layout
from winnow.trace.targets.placeholders import PLACEHOLDERS, placeholders_in, texts_in
from winnow.trace.targets.processes import CONTROLLER, ChannelSpec, ProcessSpec
from winnow.trace.targets.routers import check_routers
from winnow.trace.targets.target import INTENT, Target

# The machines' addresses differ only in their last byte.
MAX_MACHINES = 250
MAX_PROCESSES = 32
MAX_PORTS = 16  # of one process


def own_placeholders(target: Target) -> list[str]:
    """The names of the variables that this target adds to the built-in ones, for use in its
    commands.

    A port called "raft" gives {raft_port}, {raft_address} and {raft_addresses}, and each entry
    under `[lists]` gives a variable of its name.
    """
    return [*_port_placeholders(Layout(target)), *target.lists]


def _port_placeholders(layout: Layout) -> list[str]:
    ends = ("port", "address", "addresses")
    names = [f"{port}_{end}" for port in layout.channels for end in ends]
    names += [DEVICE_ADDRESSES] if layout.target.grpc else []
    has_addresses = layout.uses_addresses or layout.has_management_network
    return [*names, *ADDRESS_PLACEHOLDERS] if has_addresses else names


def check_processes(target: Target) -> None:
    """Raises FlawError unless the target's processes, ports and machines fit together."""
    check_routers(target)
    _check_devices(target)
    if not (target.command or any(not each.on for each in target.processes)):
        raise FlawError(("command",), 'the key "command" is missing (add it, or a [[process]])')
    counts = target.machines.values()
    if min(counts, default=1) < 1 or target.replicas + sum(counts) > MAX_MACHINES:
        raise FlawError(("machines",), f"choose 1 or more of each, and {MAX_MACHINES} in all")
    if len(target.processes) > MAX_PROCESSES:
        raise FlawError(("process",), f"there are more than {MAX_PROCESSES} processes")
    names = {CONTROLLER} if target.command else set()
    ports = {"openflow", "api", *(["device"] if target.grpc else [])}
    for index, process in enumerate(target.processes):
        claim_name(process.name, names, ("process", index, "name"))
        missing = "there is no {} under [machines]"
        check_choice(process.on or None, target.machines, missing, ("process", index, "on"))
        for port, channel in process.ports.items():
            claim_name(port, ports, ("process", index, "ports", port))
            _check_channel(channel, ("process", index, "ports", port))
    for group in set(target.machines) - {each.on for each in target.processes if each.on}:
        raise FlawError(("machines", group), f'no process runs on "{group}" (give one `on`)')
    _check_channel(target.peers, ("peers",))
    layout = Layout(target)
    for index, process in enumerate(target.processes):
        _check_process(process, layout, ("process", index))
    _check_fixed_ports(target, layout)
    taken = {*PLACEHOLDERS, *_port_placeholders(layout)}
    for name in target.lists:
        claim_name(name, taken, ("lists", name))
        _check_list(target.lists[name], layout, ("lists", name))
    for index, state in enumerate(target.states):
        check_choice(state.process or None, names, "there is no process {}", ("state", index))


def _check_devices(target: Target) -> None:
    tables = ("openflow", "routers", "p4runtime", "gnmi")
    given = [key for key in tables if getattr(target, key) != getattr(Target(), key)]
    if target.grpc and len(given) > 1:
        raise FlawError((given[0],), f"[{given[0]}] does not go with [{given[1]}] (remove one)")
    if target.p4runtime:
        check_mapping(target.p4runtime)
    invariants, keys = target.check.invariants, ("check", "invariants")
    if target.gnmi and "one-master" in invariants:
        raise FlawError(keys, 'gNMI devices have no master (remove "one-master")')
    folders = {"here", "state_dir"} if target.replicas == 1 else {"here"}
    if target.gnmi and not {*placeholders_in(target.gnmi.intent)} <= folders:
        text = "the file must be in {here}, or in the {state_dir} of a manager with one replica"
        raise FlawError(("gnmi", "intent"), text)
    if INTENT in invariants and not (target.gnmi and target.gnmi.intent):
        raise FlawError(keys, '"intent" has no file to go by (name one in `intent` under [gnmi])')


def _check_channel(channel: ChannelSpec, keys: Keys) -> None:
    length = (channel.offset, channel.width, channel.byte_order, channel.uncounted)
    if channel.framing != "length" and length != (0, 4, "big", None):
        raise FlawError(keys, 'only `framing = "length"` has an offset, a width and so on')
    if channel.descriptors and channel.framing != "http2":
        raise FlawError(keys, '`descriptors` are for gRPC (add `framing = "http2"`)')
    if channel.descriptors and not channel.descriptors.startswith("{here}/"):
        raise FlawError(keys, "`descriptors` must travel with a trace (begin it with {here}/)")


def _check_fixed_ports(target: Target, layout: Layout) -> None:
    users = {("", layout.openflow_port): "openflow"}
    places = {
        port: ("process", at, "ports", port)
        for at, it in enumerate(target.processes)
        for port in it.ports
    }
    for name, channel in layout.channels.items():
        first = users.setdefault((layout.owners[name].on, channel.port), name)
        if channel.port and first != name:
            why = f'port {channel.port} is that of "{first}" on the same machine (use another)'
            raise FlawError(places.get(name, ("peers",)), why)


def _check_list(text: str, layout: Layout, keys: Keys) -> None:
    ports = [port for port, owner in layout.owners.items() if not owner.on]
    allowed = ["replica", "openflow_port", "api_port", *ADDRESS_PLACEHOLDERS]
    allowed += [f"{port}_{suffix}" for port in ports for suffix in ("port", "address")]
    for name in placeholders_in(text):
        if name not in allowed:
            raise FlawError(keys, f"a list cannot use {{{name}}} ({suggestion(name, allowed)})")


def _check_process(process: ProcessSpec, layout: Layout, keys: Keys) -> None:
    kinds = [name for name in FAULT_KINDS if "process" in KINDS[name].optional]
    for kind in process.spared:
        check_choice(kind, kinds, "{} is no fault of a process", (*keys, "spared"))
    if len(process.ports) > MAX_PORTS:
        raise FlawError((*keys, "ports"), f"a process may have {MAX_PORTS} ports at most")
    _check_needs(process, layout, (*keys, "needs"))
    own_ports = layout.processes[process.name].ports
    check_choice(process.ready.port or None, own_ports, "it has no port {}", (*keys, "ready"))
    for at, text in texts_in(process, keys):
        for name in placeholders_in(text):
            port, _, suffix = name.rpartition("_")
            is_elsewhere = port in layout.owners and layout.owners[port].on != process.on
            if is_elsewhere and suffix in ("port", "address"):
                raise FlawError(at, f'its machine has no port "{port}" (use {{{port}_addresses}})')


def _check_needs(process: ProcessSpec, layout: Layout, keys: Keys) -> None:
    needed = list(dict.fromkeys(process.needs))
    for name in needed:
        if name == process.name:
            raise FlawError(keys, f'"{name}" would wait for itself (break the circle of `needs`)')
        check_choice(name, layout.processes, "there is no process {}", keys)
        needed += [each for each in layout.processes[name].needs if each not in needed]
