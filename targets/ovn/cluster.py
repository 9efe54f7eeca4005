"""Changes who is in a database's cluster, as the manual ovsdb(7) says an operator should.

Usage: cluster.py FUNCTION nb|sb [ARGUMENT]

The manual allows a member to be removed if most members are up and at least one remains. A fault
may then hold the change up for any length of time. So each change is written to a file, such as
`nb.changes/2` for replica 2, which stays until that replica's new server has joined. `carry_on`
does the next step of every unfinished change, as an operator would who comes back to it:

    leave or kick   ->   the removal is confirmed   ->   join   ->   the new server is connected
"""

import json
import os
import re
import sys
import time
from contextlib import suppress
from itertools import combinations
from pathlib import Path

from sockets import DATABASES, NoAnswerError, call

REPLICAS = ("0", "1", "2")
_USES_WORKAROUNDS = os.environ["WORKAROUNDS"] == "yes"
_ANSWER_S = 0.2  # a paused server takes the call and says nothing
_REMOVAL_S = 1.0  # how long a join waits for the removal of the old server


class Server:
    """The ovsdb-server of one database on one replica."""

    def __init__(self, db, replica):
        self.db = db
        self.replica = replica
        self.file = Path(f"central{replica}/{db}.file").read_text().strip()
        self.change_file = Path(f"{db}.changes", replica)

    def control(self, command, *arguments):
        """Sends the server an ovs-appctl command. Returns None if it is down or refuses."""
        with suppress(NoAnswerError):
            socket = f"central{self.replica}/{self.db}.ctl"
            return call(socket, command, *arguments, timeout_s=_ANSWER_S)
        return None

    def status(self):
        """The output of `cluster/status`, by heading. It is empty if the server does not answer."""
        text = self.control("cluster/status", DATABASES[self.db]) or ""
        status = dict(re.findall(r"^(\w[\w ]*): (.*)$", text, re.MULTILINE))
        return status and status | {
            "Servers": set(re.findall(r"^ +(\w{4}) \(", text, re.MULTILINE))
        }

    def server_id(self):
        """The four digits by which `cluster/status` names it. None while its file is being made."""
        found = re.search(r'"server_id":"(\w{4})', self._log())
        return found and found[1]

    def has_left(self):
        return '"note":"left"' in self._log()

    def _log(self):
        """The server's file is text. Reading it is far quicker than starting ovsdb-tool."""
        with suppress(FileNotFoundError):
            return Path(self.file).read_text()
        return ""

    def is_refusing_its_file(self):
        """The process runs, but serves no database: it was restarted in the middle of its join."""
        served = self.control("ovsdb-server/list-dbs")
        return served is not None and DATABASES[self.db] not in served

    def change(self):
        """The unfinished removal or replacement of this server, or None if there is none."""
        return json.loads(self.change_file.read_text()) if self.change_file.exists() else None

    def note_change(self, change):
        self.change_file.parent.mkdir(exist_ok=True)
        self.change_file.write_text(json.dumps(change))

    def is_renewed(self):
        """Whether the old server has been replaced by a new one, with a new file and a new id."""
        return self.server_id() != self.change()["id"]


def servers_of(db):
    return [Server(db, replica) for replica in REPLICAS]


def _leader(db):
    """Returns the leader and its status, or None twice if there is none.

    A server that has been cut off may still think that it leads, so only the latest term counts.
    """
    answers = [(server, status) for server in servers_of(db) if (status := server.status())]
    # A server that was kicked out unawares calls election after election, and the others ignore it.
    terms = [int(status["Term"]) for _, status in answers if status["Role"] != "candidate"]
    for server, status in answers:
        if status["Role"] == "leader" and int(status["Term"]) == max(terms):
            return server, status
    return None, None


def _is_removed(server):
    """Whether the old server is certainly out of the cluster.

    One that has left says so in its file. One that was kicked out may not know, so we ask the
    leader.
    """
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
    """Starts the new server, and does not wait for it, so that a fault can come while it joins."""
    server = Server(db, replica)
    if not server.change():
        return
    server.note_change(server.change() | {"is_wanted_back": True})
    deadline_s = time.monotonic() + _REMOVAL_S
    while not _is_removed(server) and time.monotonic() < deadline_s:
        _carry_on_with(server)
        time.sleep(0.05)
    _carry_on_with(server)


def leave_and_join(db, replica):
    leave(db, replica)
    join(db, replica)


def election_timer(db, milliseconds):
    """Changes the election timeout of the cluster.

    The leader refuses if that more than doubles it, or while another change is under way.
    """
    leader, _ = _leader(db)
    if leader:
        leader.control("cluster/change-election-timer", DATABASES[db], milliseconds)


def reload(db, replica):
    """Has a server close its database and open it again. A leader first hands its office on."""
    server = Server(db, replica)
    if server.status():
        server.control("ovsdb-server/remove-db", DATABASES[db])
        server.control("ovsdb-server/add-db", server.file)


def _remove(server, how):
    _note_who_has_joined(server.db)
    remaining = [each for each in servers_of(server.db) if not each.change()]
    is_possible = how == "kick" or server.status()
    if (
        is_possible
        and len(remaining) > 1
        and not server.change()
        and _are_most_members_up(server.db)
    ):
        server.note_change({"how": how, "id": server.server_id(), "is_wanted_back": False})
        _carry_on_with(server)


def _note_who_has_joined(db):
    for server in servers_of(db):
        if server.change() and server.is_renewed():
            _carry_on_with(server)


def carry_on(db):
    for server in servers_of(db):
        if server.change():
            _carry_on_with(server)


def _carry_on_with(server):
    change, name = server.change(), DATABASES[server.db]
    if server.is_renewed():
        status = server.status()
        if status.get("Status") == "cluster member":
            server.change_file.unlink()
        elif _USES_WORKAROUNDS and not status and server.is_refusing_its_file():
            server.note_change({"how": "kick", "id": server.server_id(), "is_wanted_back": True})
    elif not _is_removed(server):
        # A request may be lost with a leader, or forgotten in a restart, so it is made again.
        if change["how"] == "leave":
            server.control("cluster/leave", name)
        else:
            _ask_leader_to_kick(server.db, change["id"])
    elif change["is_wanted_back"] and server.control("ovsdb-server/list-dbs") is not None:
        server.control("ovsdb-server/remove-db", name)
        if os.system(f"sh database.sh renew {server.db} {server.replica}"):
            sys.exit("the new server's file could not be made")
        server.control("ovsdb-server/add-db", server.file)


def _ask_leader_to_kick(db, server_id):
    """Has the leader remove a server.

    With the workarounds, the leader must still list that server. A cluster of one member that is
    told to kick out an unknown server removes its only member instead.
    """
    leader, status = _leader(db)
    if leader and (server_id in status["Servers"] or not _USES_WORKAROUNDS):
        leader.control("cluster/kick", DATABASES[db], server_id)


# What the invariants may ask of a cluster


def possible_memberships(db):
    """Yields each set of servers that may be the cluster just now.

    While a server is leaving or joining, nobody knows whether that change has been committed.
    """
    certain = [server for server in servers_of(db) if not server.change()]
    changing = [server for server in servers_of(db) if server.change()]
    uncertain = [server for server in changing if server.is_renewed() or not _is_removed(server)]
    for count in range(len(uncertain) + 1):
        for some in combinations(uncertain, count):
            yield [*certain, *some]


def voters():
    """Prints the possible memberships, so that Winnow can tell whether a majority is healthy."""
    for db in DATABASES:
        for members in possible_memberships(db):
            print(*(server.replica for server in members))


def _are_most_members_up(db):
    memberships = possible_memberships(db)
    return all(2 * sum(bool(each.status()) for each in some) > len(some) for some in memberships)


def unfinished_change(db):
    """Finishes the changes of members, and says what is then wrong with them, or returns None.

    Call it only when every machine is up.
    """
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
    functions = (leave, kick, join, leave_and_join, election_timer, reload, voters)
    {each.__name__: each for each in functions}[sys.argv[1]](*sys.argv[2:])
