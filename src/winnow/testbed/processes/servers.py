"""Finds the process that serves a command's ports, so that its failure is a crash whoever its
parent is.

    sh -c 'while :; do ./controller; done'     the controller listens, so it is a server
    the controller runs `ip link`, which fails  a helper holds no port
    a master listens, and forks workers         only the master is one: it is the oldest holder
    a launcher listens, and its child accepts   the child is one, as it has all the switches
    a worker for each connection                none of those has them all

A server's exit is not looked at if it may have been asked for: by a signal such as SIGTERM or
SIGHUP, or by an input's command within the last `grace`. Servers are found while they live, since a
program may close its sockets on its way out.
"""

from collections.abc import Sequence
from typing import Literal

from winnow.testbed.system.netlink import TcpSocket
from winnow.testbed.system.owners import sockets_of
from winnow.trace.crashes import read_crash
from winnow.trace.targets.target import Check
from winnow.trace.violation import LastWords


def servers_among(
    pids: Sequence[int], sockets: Sequence[TcpSocket], ports: Sequence[int], of_switches: int | None
) -> set[int]:
    """`pids` has parents before their children. `of_switches` is the port that switches call, if
    they have all been taken in.
    """
    held = {pid: set(sockets_of(pid)) for pid in pids}
    everything = set().union(*held.values())

    def on(port: int | None, is_listener: bool) -> set[str]:
        found = (it for it in sockets if (it.port, it.is_listener) == (port, is_listener))
        return everything.intersection(str(it.inode) for it in found)

    services = [on(port, is_listener=True) for port in ports]
    if len(connections := on(of_switches, is_listener=False)) > 1:
        services.append(connections)
    oldest = (next((pid for pid in pids if each <= held[pid]), 0) for each in services if each)
    return set(filter(None, oldest))


def meaning_of_exit(
    status: int, words: LastWords, fresh_lines: Sequence[str], check: Check
) -> Literal["crash", "restart", "cannot tell"]:
    """A server may exit so that its supervisor restarts it, with any status and any message. So
    only what no such exit has makes it a crash: an uncaught exception, or its `crash_name`.
    """
    if words.declared or (status and words.uncaught):
        return "crash"
    if status in (check.restart_statuses or ()):
        return "restart"
    # A handler of all exceptions may print one, and then let the program end as usual.
    return "cannot tell" if status or read_crash(fresh_lines, "status 0").function else "restart"
