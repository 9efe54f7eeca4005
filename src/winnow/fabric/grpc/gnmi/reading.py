"""gNMI's Capabilities and Get, and the notifications that carry a device's leaves."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any

from winnow.fabric.grpc.gnmi.model import MODULES, Schema, is_state
from winnow.fabric.grpc.gnmi.paths import (
    Leaves,
    Path,
    Value,
    as_proto,
    matched_depth,
    path_in,
    shown,
    text_of,
)
from winnow.fabric.grpc.status import CallError, Code
from winnow.protocols.grpc_definitions import Proto, gnmi

_JSON, _PROTO, _JSON_IETF = _ENCODINGS = 0, 2, 4
_SHOWN_PATHS = 4


def capabilities(schema: Schema) -> Proto:
    names = (module for top, module in MODULES.items() if (top,) in schema.nodes)
    models = [{"name": name, "organization": "OpenConfig working group"} for name in names]
    return gnmi.CapabilityResponse(
        supported_models=models, supported_encodings=_ENCODINGS, gNMI_version="0.8.0"
    )


def described(request: Proto) -> str:
    """The words of a GetRequest or a SubscribeRequest."""
    if hasattr(request, "subscribe"):
        request, paths = request.subscribe, [each.path for each in request.subscribe.subscription]
    else:
        paths = list(request.path)
    try:
        texts = [text_of(path_in(request.prefix, each)) for each in paths[:_SHOWN_PATHS]]
    except CallError:
        return ""
    return ", ".join(texts + ["..."] * (len(paths) > _SHOWN_PATHS))


def pattern_in(request: Proto, path: Proto, schema: Schema) -> Path:
    """Checks one path of a GetRequest or a SubscriptionList."""
    if request.encoding not in _ENCODINGS:
        raise CallError(Code.UNIMPLEMENTED, "the encoding must be PROTO, JSON or JSON_IETF")
    if not schema.has(pattern := path_in(request.prefix, path)):
        names = "/".join(each.name for each in pattern)
        raise CallError(Code.UNIMPLEMENTED, f"the devices have no /{names}")
    return pattern


def get(request: Proto, schema: Schema, leaves: Leaves, now_ns: int) -> Proto:
    """With PROTO each leaf is an update. With JSON, each node that the path selects is."""
    response = gnmi.GetResponse()
    for path in request.path or [gnmi.Path()]:
        pattern = pattern_in(request, path, schema)
        nodes: dict[Path, Leaves] = defaultdict(dict)
        for leaf, value in leaves.items():
            is_wanted = request.type in (request.ALL, request.CONFIG) and not is_state(leaf)
            is_wanted |= request.type != request.CONFIG and is_state(leaf)
            if is_wanted and (depth := matched_depth(pattern, leaf)) is not None:
                nodes[leaf[:depth]][leaf] = value
        if not nodes:
            raise CallError(Code.NOT_FOUND, f"nothing is at {text_of(pattern)}", is_routine=True)
        if request.encoding == _PROTO:
            found = {leaf: value for each in nodes.values() for leaf, value in each.items()}
            response.notification.append(notification(request, found, (), now_ns))
            continue
        response.notification.append(notification(request, {}, (), now_ns))
        for node, beneath in nodes.items():
            is_ietf = request.encoding == _JSON_IETF
            tree = beneath[node] if node in beneath else _tree(beneath, len(node), is_ietf)
            encoded = {"json_ietf_val" if is_ietf else "json_val": shown(tree).encode()}
            response.notification[-1].update.add(path=as_proto(node), val=encoded)
    return response


def notification(request: Proto, leaves: Leaves, deleted: Iterable[Path], now_ns: int) -> Proto:
    made = gnmi.Notification(timestamp=now_ns, delete=map(as_proto, deleted))
    if request.prefix.target:
        made.prefix.target = request.prefix.target
    for path, value in leaves.items():
        made.update.add(path=as_proto(path), val=_typed(value, request.encoding))
    return made


def _typed(value: Value, encoding: int) -> dict[str, object]:
    """JSON is the encoding of a subscription that names none, whose client expects scalars."""
    if encoding == _JSON_IETF:
        return {"json_ietf_val": shown(value).encode()}
    return {{str: "string_val", int: "uint_val", bool: "bool_val"}[type(value)]: value}


def _tree(leaves: Leaves, depth: int, names_modules: bool) -> dict[str, Any]:
    root: dict[str, Any] = {}
    entries: dict[Path, dict[str, Any]] = {}
    for path, value in leaves.items():
        node = root
        for at in range(depth, len(path)):
            name, keys = path[at]
            if names_modules and at == depth:
                name = f"{MODULES[path[0].name]}:{name}"
            if at == len(path) - 1:
                node[name] = value
            elif not keys:
                node = node.setdefault(name, {})
            else:
                if (entry := path[: at + 1]) not in entries:
                    entries[entry] = dict(keys)
                    node.setdefault(name, []).append(entries[entry])
                node = entries[entry]
    return root
