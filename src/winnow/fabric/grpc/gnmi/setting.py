"""gNMI's Set. It is one transaction: the deletes, then the replaces, then the updates are made on a
copy of the configuration, and any error leaves the device as it was.
"""

import json
from collections.abc import Iterator
from ipaddress import ip_network

from google.protobuf.unknown_fields import UnknownFieldSet

from winnow.fabric.grpc.gnmi.model import LIST_KEYS, Schema, port_named
from winnow.fabric.grpc.gnmi.paths import (
    Element,
    Leaves,
    Path,
    Value,
    bare,
    element,
    matched_depth,
    names_of,
    path_in,
    shown,
    text_of,
)
from winnow.fabric.grpc.status import CallError, Code, UnsupportedCallError, invalid
from winnow.protocols.grpc_definitions import Proto, gnmi

_SCALARS = ("string_val", "int_val", "uint_val", "bool_val")
_IDENTITIES = ("identifier", "type")  # their values may name a module
_TYPE_NAMES = {str: "text", int: "a whole number", bool: "true or false"}
_SHOWN_CHANGES, _SHOWN_CHARACTERS = 200, 600


def carry_out(request: Proto, schema: Schema, config: Leaves) -> tuple[Leaves, Proto]:
    """Returns the configuration that a SetRequest leads to, and the SetResponse."""
    if request.extension or len(UnknownFieldSet(request)):  # the definitions lack union_replace
        text = "extensions, such as master arbitration, and union_replace are not supported"
        raise UnsupportedCallError(Code.UNIMPLEMENTED, text)
    config, response = dict(config), gnmi.SetResponse()
    if request.HasField("prefix"):
        response.prefix.CopyFrom(request.prefix)
    for verb, where, typed in _changes_in(request):
        if (origin := where.origin or request.prefix.origin) and "openconfig" not in origin:
            raise UnsupportedCallError(Code.UNIMPLEMENTED, f'the devices have no origin "{origin}"')
        path = path_in(request.prefix, where)
        if verb == "delete":
            _delete(config, schema, path)
        else:
            write(config, schema, path, _value_in(typed), replaces=verb == "replace")
        response.response.add(path=where, op=verb.upper())
    return config, response


def described(request: Proto) -> tuple[str | None, str]:
    """The subtype and the words of a SetRequest."""
    changes, words = list(_changes_in(request)), []
    for verb, where, typed in changes[:_SHOWN_CHANGES]:
        try:
            value = "" if typed is None else " " + shown(_value_in(typed))[:_SHOWN_CHARACTERS]
            words.append(f"{verb} {text_of(path_in(request.prefix, where))}{value}")
        except CallError as error:
            words.append(f"{verb} that is wrong: {error.text}")
    words += ["..."] * (len(changes) > _SHOWN_CHANGES)
    return changes[0][0] if changes else None, "; ".join(words)


def write(config: Leaves, schema: Schema, path: Path, value: object, *, replaces: bool) -> None:
    """Puts a scalar or a JSON tree at a path. If it `replaces`, all else beneath the path goes."""
    _check_path(schema, path)
    leaves = dict(_flattened(schema, path, value))
    # An entry that is new has nothing to delete, and to look for that takes a while.
    if replaces and all(each in config for each in _key_leaves(path)):
        _delete(config, schema, path)
    for leaf, own in leaves.items():
        keys = _key_leaves(leaf)
        if keys.get(leaf, own) != own:
            raise invalid(f"{text_of(leaf)} is {shown(own)}, which is not its entry's key")
        config.update({**keys, leaf: own})


def _changes_in(request: Proto) -> Iterator[tuple[str, Proto, Proto | None]]:
    yield from (("delete", each, None) for each in request.delete)
    yield from (("replace", each.path, each.val) for each in request.replace)
    yield from (("update", each.path, each.val) for each in request.update)


def _value_in(typed: Proto) -> object:
    kind = typed.WhichOneof("value")
    if kind in _SCALARS:
        return getattr(typed, kind)
    if kind is None:
        raise invalid("an update has no value")
    if kind not in ("json_val", "json_ietf_val"):
        raise UnsupportedCallError(
            Code.UNIMPLEMENTED, f"a value must be a scalar or JSON, not {kind}"
        )
    try:
        return json.loads(getattr(typed, kind))
    except (ValueError, RecursionError) as error:
        raise invalid(f"a value is not JSON: {error}") from error


def _require_configurable(schema: Schema, path: Path) -> None:
    if names_of(path) in schema.nodes:
        return
    if "state" in names_of(path):
        raise invalid(f"{text_of(path)} is state, which cannot be set")
    raise UnsupportedCallError(Code.NOT_FOUND, f"the devices have no /{'/'.join(names_of(path))}")


def _delete(config: Leaves, schema: Schema, path: Path) -> None:
    """To delete what is not there is no error. A key's leaf goes only with its entry."""
    if "state" in names_of(path) or not (names_of(path) in schema.nodes or schema.has(path)):
        _require_configurable(schema, path)
    depths = {leaf: at for leaf in config if (at := matched_depth(path, leaf)) is not None}
    for leaf, depth in depths.items():
        entry_depth = len(leaf) - (2 if leaf[-2].name == "config" else 1)
        if depth <= entry_depth or leaf[-1].name not in dict(leaf[entry_depth - 1].keys):
            del config[leaf]


def _check_path(schema: Schema, path: Path) -> None:
    """Only its last element may be a whole list."""
    _require_configurable(schema, path)
    for depth, each in enumerate(path, 1):
        if each.keys or depth < len(path):
            _check_keys(path[:depth])


def _check_keys(path: Path) -> None:
    name, keys = path[-1].name, dict(path[-1].keys)
    wanted = LIST_KEYS.get(names_of(path), ())
    if tuple(keys) != wanted or "*" in keys.values():
        raise invalid(f"{text_of(path)} must have these keys, and no wildcard: {list(wanted)}")
    if name == "static":
        try:
            ip_network(keys["prefix"])
        except ValueError as error:
            raise invalid(str(error)) from error
    elif name == "interface" and wanted and port_named(keys["name"]) is None:
        text = f'there can be no interface "{keys["name"]}" (port 3 is eth3)'
        raise UnsupportedCallError(Code.NOT_FOUND, text)
    elif name == "network-instance" and keys["name"].lower() != "default":
        raise UnsupportedCallError(Code.UNIMPLEMENTED, 'the only network instance is "default"')
    elif name == "protocol" and keys["identifier"] != "STATIC":
        raise UnsupportedCallError(Code.UNIMPLEMENTED, "the only protocol is STATIC")


def _flattened(schema: Schema, path: Path, value: object) -> Iterator[tuple[Path, Value]]:
    _require_configurable(schema, path)
    names = names_of(path)
    if kind := schema.types.get(names):
        if type(value) is int and kind is str and names[-1] == "index":
            value = str(value)
        if not isinstance(value, str | int) or type(value) is not kind:
            raise invalid(f"{text_of(path)} must be {_TYPE_NAMES[kind]}")
        if isinstance(value, int) and not 0 <= value < 2**32:
            raise invalid(f"{text_of(path)} is out of range")
        if isinstance(value, str) and not value.isprintable():
            raise invalid(f"{text_of(path)} has a character that cannot be printed")
        yield path, bare(str(value)) if names[-1] in _IDENTITIES else value
    elif names in LIST_KEYS and not path[-1].keys:
        if not isinstance(value, list):
            raise invalid(f"{text_of(path)} must be a list")
        for entry in value:
            members = _members_of(path, entry)
            keys = {key: str(members[key]) for key in LIST_KEYS[names] if key in members}
            _check_keys(keyed := (*path[:-1], element(names[-1], keys)))
            yield from _flattened(schema, keyed, entry)
    else:
        for name, member in _members_of(path, value).items():
            yield from _flattened(schema, (*path, Element(name)), member)


def _members_of(path: Path, value: object) -> dict[str, object]:
    if not isinstance(value, dict):
        raise invalid(f"{text_of(path)} must be a JSON object")
    return {bare(name): member for name, member in value.items()}


def _key_leaves(leaf: Path) -> Leaves:
    """An entry of a list has its keys as leaves, both directly and under its `config`."""
    leaves: Leaves = {}
    for depth, each in enumerate(leaf, 1):
        for key, value in each.keys:
            leaves[*leaf[:depth], Element(key)] = value
            leaves[*leaf[:depth], Element("config"), Element(key)] = value
    return leaves
