"""Talks JSON-RPC to OVN's databases and daemons. A program for each call would be too slow."""

import json
import os
import socket
import time

_NAMES = {"nb": "OVN_Northbound", "sb": "OVN_Southbound"}
# database.toml runs only one of the two.
DATABASES = {db: name for db, name in _NAMES.items() if f"OVN_{db.upper()}_DB" in os.environ}
# A paused server takes the call and says nothing.
_PROBE_S = 0.1


class NoAnswerError(Exception):
    pass


def call(address, method, *parameters, timeout_s=3.0):
    """`address` is tcp:HOST:PORT, or the path of a Unix socket."""
    is_tcp = address.startswith("tcp:")
    try:
        with socket.socket(socket.AF_INET if is_tcp else socket.AF_UNIX) as stream:
            stream.settimeout(timeout_s)
            stream.connect(("127.0.0.1", int(address.split(":")[2])) if is_tcp else address)
            stream.sendall(json.dumps({"id": 0, "method": method, "params": parameters}).encode())
            reply = _read_reply(stream)
    except OSError as error:
        raise NoAnswerError(f"no answer to {method}") from error
    if reply["error"] is not None:
        raise NoAnswerError(f"{method} was refused: {str(reply['error']).strip()}")
    return reply["result"]


def _read_reply(stream):
    data = b""
    while more := stream.recv(1 << 20):
        data += more
        try:
            return json.JSONDecoder().raw_decode(data.decode())[0]
        except ValueError:
            continue
    raise ConnectionResetError


def select(address, database, table, timeout_s=3.0):
    """The table's rows by their UUIDs, with sets as lists and maps as dicts."""
    query = {"op": "select", "table": table, "where": []}
    rows = call(address, "transact", database, query, timeout_s=timeout_s)[0].get("rows", ())
    return {row["_uuid"][1]: {key: _plain(value) for key, value in row.items()} for row in rows}


def _plain(value):
    if not isinstance(value, list):
        return value
    kind, content = value
    if kind == "map":
        return dict(content)
    return [_plain(each) for each in content] if kind == "set" else content


def as_list(value):
    """OVSDB writes a set of one as that one."""
    return value if isinstance(value, list) else [value]


def members_of(db):
    """Yields the address and the status of each member that answers."""
    for address in os.environ[f"OVN_{db.upper()}_DB"].split(","):
        try:
            rows = select(address, "_Server", "Database", timeout_s=_PROBE_S).values()
        except NoAnswerError:
            continue
        yield from ((address, row) for row in rows if row["name"] == DATABASES[db])


def leader_of(db, patience_s=0.0):
    deadline_s = time.monotonic() + patience_s
    while True:
        for address, status in members_of(db):
            if status["leader"] and status["connected"]:
                return address
        if time.monotonic() >= deadline_s:
            raise NoAnswerError(f"{DATABASES[db]} has no leader")
        time.sleep(0.03)
