"""Changes who is in a database's cluster, as ovsdb(7) says. Usage: cluster.py FUNCTION nb|sb ...

The manual sets two conditions for a removal, and so do we: most members are up, and one remains.
Any fault may then hold a change up. So each is written down, as `nb.changes/2` for replica 2, until
that replica's new server has joined. `carry_on` does the next step of each, as an operator would
who comes back to it:

    leave or kick   ->   the removal is confirmed   ->   join   ->   the new server is connected
"""

import json
import re
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from sockets import DATABASES, NoAnswerError, call

REPLICAS = ("0", "1", "2")
_ANSWER_S = 0.2  # a paused server takes the call and says nothing
_JOINING_S = 1.0


class Server:
    """The ovsdb-server of one database on one replica."""

    def __init__(self, db, replica):
        self.db = db
        self.replica = replica
        self.file = Path(f"central{replica}/{db}.file").read_text().strip()
        self.change_file = Path(f"{db}.changes", replica)

    def control(self, command, *arguments):
        """None if the server is down, or refuses."""
        with suppress(NoAnswerError):
            socket = f"central{self.replica}/{self.db}.ctl"
            return call(socket, command, *arguments, timeout_s=_ANSWER_S)
        return None

    def status(self):
        """The lines of `cluster/status` by their headings, and under "Servers" the members' ids."""
        text = self.control("cluster/status", DATABASES[self.db]) or ""
        status = dict(re.findall(r"^(\w[\w ]*): (.*)$", text, re.MULTILINE))
        return status and status | {
            "Servers": set(re.findall(r"^ +(\w{4}) \(", text, re.MULTILINE))
        }

    def server_id(self):
        return _tool("db-sid", self.file)[:4]

    def has_left(self):
        return 'note: "left"' in _tool("show-log", self.file)

    def change(self):
        return json.loads(self.change_file.read_text()) if self.change_file.exists() else None

    def note_change(self, change):
        self.change_file.parent.mkdir(exist_ok=True)
        self.change_file.write_text(json.dumps(change))

    def is_renewed(self):
        """It has an empty file with a new id. A server that has left gets one when it restarts."""
        return self.server_id() != self.change()["id"]


def _tool(*words):
    return subprocess.run(["ovsdb-tool", *words], capture_output=True, text=True).stdout


def servers_of(db):
    return [Server(db, replica) for replica in REPLICAS]


def is_changing(db):
    return any(Path(f"{db}.changes").glob("*"))


def _leader(db):
    """Gives the server and its status, or None twice. One that was cut off may not know better."""
    answers = [(server, status) for server in servers_of(db) if (status := server.status())]
    # A server that was kicked out unawares calls election after election, and the others ignore it.
    terms = [int(status["Term"]) for _, status in answers if status["Role"] != "candidate"]
    for server, status in answers:
        if status["Role"] == "leader" and int(status["Term"]) == max(terms):
            return server, status
    return None, None


def _is_removed(server):
    """A server that has left says so itself. One that was kicked out may never have heard."""
    if server.is_renewed() or server.has_left():
        return True
    _, status = _leader(server.db)
    is_committed = status and status["Entries not yet committed"] == "0"
    return bool(is_committed) and server.change()["id"] not in status["Servers"]


# What an operator does


def leave(db, replica):
    _remove(Server(db, replica), "leave")


def kick(db, replica):
    _remove(Server(db, replica), "kick")


def join(db, replica):
    server = Server(db, replica)
    if server.change():
        server.note_change(server.change() | {"is_wanted_back": True})
    deadline_s = time.monotonic() + _JOINING_S
    while server.change() and time.monotonic() < deadline_s:
        _carry_on_with(server)
        time.sleep(0.02)


def leave_and_join(db, replica):
    leave(db, replica)
    join(db, replica)


def election_timer(db, milliseconds):
    """It is refused if it more than doubles the timer, or while another change is under way."""
    leader, _ = _leader(db)
    if leader:
        leader.control("cluster/change-election-timer", DATABASES[db], milliseconds)


def reload(db, replica):
    """Closes the database and opens it again. A leader hands over as it closes."""
    server = Server(db, replica)
    if server.status():
        server.control("ovsdb-server/remove-db", DATABASES[db])
        server.control("ovsdb-server/add-db", server.file)


def _remove(server, how):
    remaining = [each for each in servers_of(server.db) if not each.change()]
    is_possible = how == "kick" or server.status()
    if is_possible and len(remaining) > 1 and not server.change() and _leader(server.db)[0]:
        server.note_change({"how": how, "id": server.server_id(), "is_wanted_back": False})
        _carry_on_with(server)


def carry_on(db):
    for server in servers_of(db):
        if server.change():
            _carry_on_with(server)


def _carry_on_with(server):
    change, name = server.change(), DATABASES[server.db]
    if server.is_renewed():
        if server.status().get("Status") == "cluster member":
            server.change_file.unlink()
    elif not _is_removed(server):
        # A request may be lost with a leader, or forgotten in a restart, so it is made again.
        if change["how"] == "leave":
            server.control("cluster/leave", name)
        elif leader := _leader(server.db)[0]:
            leader.control("cluster/kick", name, change["id"])
    elif change["is_wanted_back"] and server.control("ovsdb-server/list-dbs") is not None:
        server.control("ovsdb-server/remove-db", name)
        subprocess.run(["sh", "database.sh", "renew", server.db, server.replica], check=True)
        server.control("ovsdb-server/add-db", server.file)


# What the invariants may ask of a cluster


def has_majority(db):
    """Whether most members run, however the changes that are under way turn out."""
    running = missing = 0
    for server in servers_of(db):
        is_running = bool(server.status())
        if not server.change():
            running += is_running
            missing += not is_running
        elif server.is_renewed() or not _is_removed(server):
            missing += not is_running
    return running > missing


def unfinished_change(db):
    """Says what is wrong with the cluster's members, when all is up. None if nothing is."""
    carry_on(db)
    name, members = DATABASES[db], set()
    for server in servers_of(db):
        change = server.change()
        if not change:
            members.add(server.server_id())
        elif not _is_removed(server):
            return f"a member of {name} cannot be removed"
        elif change["is_wanted_back"] or server.is_renewed():
            return f"a new member of {name} cannot join"
    _, status = _leader(db)
    if not status:
        return f"{name} has no leader"
    if status["Servers"] - members:
        return f"{name} still counts a member that has left"
    return f"{name} has lost a member" if members - status["Servers"] else None


def member_count(db):
    return sum(not server.change() for server in servers_of(db))


if __name__ == "__main__":
    functions = (leave, kick, join, leave_and_join, election_timer, reload)
    {each.__name__: each for each in functions}[sys.argv[1]](*sys.argv[2:])
