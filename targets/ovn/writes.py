"""A client that writes to the northbound database. Usage: writes.py REPLICA

It adds one row through that replica's server, and keeps a list of the rows that a server has
confirmed. Raft promises that none of those is ever lost, and check.py holds it to that.
"""

import os
import sys
from contextlib import suppress
from pathlib import Path

from sockets import DATABASES, NoAnswerError, call, select

_CONFIRMED = Path("nb.confirmed")
_TABLE = "Logical_Switch"
# A write that is not confirmed by then stays in the server, where the next fault may meet it.
_CLIENT_PATIENCE_S = 0.1


def write(address, timeout_s):
    """Adds a row through the server at `address`, or raises NoAnswerError."""
    insert = {"op": "insert", "table": _TABLE, "row": {}}
    results = call(address, "transact", DATABASES["nb"], insert, timeout_s=timeout_s)
    if any("error" in result for result in results):
        raise NoAnswerError("a write was refused")
    with _CONFIRMED.open("a") as confirmed:
        print(results[0]["uuid"][1], file=confirmed)


def confirmed_rows():
    return set(_CONFIRMED.read_text().split()) if _CONFIRMED.exists() else set()


def rows_at(address):
    return set(select(address, DATABASES["nb"], _TABLE))


def address_of(replica):
    return os.environ["OVN_NB_DB"].split(",")[int(replica)]


if __name__ == "__main__":
    with suppress(NoAnswerError):  # the server may be down or cut off, which is no fault of its own
        write(address_of(sys.argv[1]), _CLIENT_PATIENCE_S)
