"""Which replica a scenario means by "master", "backup", "other", or a name from an `as`."""

from winnow.testbed.gate.player import Cue
from winnow.testbed.testbed import Testbed
from winnow.trace.lines import Line, ReplicaName
from winnow.trace.selecting import renamed_line, replica_of


class ScenarioNames:
    testbed: Testbed  # set once the run is open

    def __init__(self) -> None:
        self._aliases: dict[str, int] = {}
        self._last_master = 0

    def look_around(self, cue: Cue) -> None:
        """Each name is looked up when it is used, so there is nothing to prepare."""

    def take(self, cue: Cue) -> Line:
        line = renamed_line(cue.line, self.number_of)
        replica = replica_of(line)
        if line.alias and isinstance(replica, int):
            self._aliases[line.alias] = replica
        return line

    def number_of(self, name: ReplicaName) -> int:
        if isinstance(name, int):
            return name
        if name in self._aliases:
            return self._aliases[name]
        master = self._master()
        others = [replica for replica in self.testbed.replicas if replica.number != master]
        if name == "master" or not others:
            return master
        if name == "other":
            unnamed = [each for each in others if each.number not in self._aliases.values()]
            return (unnamed or others)[-1].number
        return max(others, key=lambda replica: (replica.is_running, replica.is_alive)).number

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
