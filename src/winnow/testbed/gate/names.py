"""Which replica a scenario means by "master", "backup", "other", a role, or a name from `as`."""

from collections.abc import Hashable

from msgspec.structs import replace

from winnow.testbed.gate.player import Cue
from winnow.testbed.testbed import Testbed
from winnow.trace.scenarios.kinds import RECOVERY_OF, subject_of
from winnow.trace.scenarios.lines import Line, ReplicaName, role_names
from winnow.trace.scenarios.selecting import renamed_line, replica_of

_HOLDER, _OTHER = 0, 2  # among `role_names`


class ScenarioNames:
    testbed: Testbed  # set once the run is open

    def __init__(self) -> None:
        self._aliases: dict[str, int] = {}
        self._last_master = 0
        self._peers: dict[Hashable, list[ReplicaName]] = {}  # of the faults in force on one pair

    def look_around(self, cue: Cue) -> None:
        """Each name is looked up when it is used, so there is nothing to prepare."""

    def take(self, cue: Cue) -> Line:
        line = renamed_line(cue.line, self.number_of)
        replica = replica_of(line)
        if line.alias and isinstance(replica, int):
            self._aliases[line.alias] = replica
        return line if line.peer is None else self._paired(line, line.peer, cue.line.peer)

    def _paired(self, line: Line, peer: ReplicaName, written: ReplicaName | None) -> Line:
        """`as` cannot name a peer, and by the time of the `heal`, "backup" may mean another."""
        peers = self._peers.setdefault(subject_of(replace(line, peer=None)), [])
        if line.do in RECOVERY_OF:
            peers.append(peer)
        elif peers and (peer in peers or self._role_of(written) is not None):
            return replace(line, peer=peers.pop(peers.index(peer) if peer in peers else 0))
        return line

    def number_of(self, name: ReplicaName) -> int:
        if isinstance(name, int):
            return name
        if name in self._aliases:
            return self._aliases[name]
        role, place = self._role_of(name) or (None, _HOLDER)
        master = self.testbed.leaders.get(role, 0) if role else self._master()
        others = [replica for replica in self.testbed.replicas if replica.number != master]
        if place == _HOLDER or not others:
            return master
        if place == _OTHER:
            unnamed = [each for each in others if each.number not in self._aliases.values()]
            return (unnamed or others)[-1].number
        return max(others, key=lambda replica: (replica.is_running, replica.is_alive)).number

    def _role_of(self, name: ReplicaName | None) -> tuple[str | None, int] | None:
        """The role that it goes by, and its place among that role's names."""
        for role in (None, *self.testbed.target.roles):
            if name in (names := role_names(role)):
                return role, names.index(name)
        return None

    def _master(self) -> int:
        """While no switch has a master, a live replica stands in: the last master, if it can."""
        master = self.testbed.network.leading_replica()
        if master is not None:
            self._last_master = master
            return master
        replicas = self.testbed.replicas
        return max(
            replicas, key=lambda each: (each.is_alive, each.number == self._last_master)
        ).number
