"""Finds the replica that a hand-written scenario means by a name such as "master" or "backup".

A name may also be a role that the target file declares, such as the leader of the controller's
database, or one that an earlier input gave to its replica with `as`.
"""

from collections.abc import Hashable

from msgspec.structs import replace

from winnow.testbed.gate.player import Cue
from winnow.testbed.testbed import Testbed
from winnow.trace.scenarios.kinds import RECOVERY_OF, subject_of
from winnow.trace.scenarios.lines import Line, ReplicaName, role_names
from winnow.trace.scenarios.rounds import leaders_in, rotated
from winnow.trace.scenarios.selecting import Renaming, renamed_line, replica_of

_HOLDER, _OTHER = 0, 2  # among `role_names`


class ScenarioNames:
    testbed: Testbed  # set once the run is open

    def __init__(self) -> None:
        self._last_master = 0
        self.begin_round(0)

    def begin_round(self, rotation: int, shift: int = 0) -> None:
        self._rotation, self._shift = rotation, shift
        self._aliases: dict[str, int] = {}
        self._peers: dict[Hashable, list[ReplicaName]] = {}  # of the faults in force on one pair

    def naming_for(self, cue: Cue) -> Renaming:
        return self.number_of

    def look_around(self, cue: Cue) -> None:
        """Notes the master, which stands in if this input leaves the switches without one."""
        if (master := self.testbed.network.leading_replica()) is not None:
            self._last_master = master

    def take(self, cue: Cue) -> Line:
        line = renamed_line(cue.line, self.number_of)
        replica = replica_of(line)
        if line.alias and isinstance(replica, int):
            self._aliases[line.alias] = replica
        return line if line.peer is None else self._paired(line, line.peer, cue.line.peer)

    def _paired(self, line: Line, peer: ReplicaName, written: ReplicaName | None) -> Line:
        """Makes a recovery such as `heal` name the same peer as the fault that it undoes.

        `as` cannot give a name to a peer, and by the time of the recovery "backup" may mean another
        replica.
        """
        peers = self._peers.setdefault(subject_of(replace(line, peer=None)), [])
        if line.do in RECOVERY_OF:
            peers.append(peer)
        elif peers and (peer in peers or self._role_of(written) is not None):
            return replace(line, peer=peers.pop(peers.index(peer) if peer in peers else 0))
        return line

    def number_of(self, name: ReplicaName) -> int:
        if isinstance(name, int):
            return rotated(name, self._rotation + self._shift, len(self.testbed.replicas))
        if name in self._aliases:
            return self._aliases[name]
        role, place = self._role_of(name) or (None, _HOLDER)
        master = self._holder_of(role) if role else self._master()
        others = [replica for replica in self.testbed.replicas if replica.number != master]
        if place == _HOLDER or not others:
            return master
        turn = self._rotation % len(others)
        others = others[turn:] + others[:turn]
        if place == _OTHER:
            unnamed = [each for each in others if each.number not in self._aliases.values()]
            return (unnamed or others)[-1].number
        return max(others, key=lambda replica: (replica.is_running, replica.is_alive)).number

    def _holder_of(self, role: str) -> int:
        return leaders_in(self._rotation, self.testbed.leaders, self.testbed.target).get(role, 0)

    def _role_of(self, name: ReplicaName | None) -> tuple[str | None, int] | None:
        """Splits a name such as "master" or "backup of leader" into the role that it refers to, and
        0 for the replica that holds the role or 1 or 2 for one that does not.

        The role is None for the master of the switches. The whole result is None if the name refers
        to no role.
        """
        for role in (None, *self.testbed.target.roles):
            if name in (names := role_names(role)):
                return role, names.index(name)
        return None

    def _master(self) -> int:
        """The replica that is master of the most switches.

        During an election no switch has a master. The last master then stands in if it is alive,
        and otherwise any live replica.
        """
        master = self.testbed.network.leading_replica()
        if master is not None:
            self._last_master = master
            return master
        replicas = self.testbed.replicas
        return max(
            replicas, key=lambda each: (each.is_alive, each.number == self._last_master)
        ).number
