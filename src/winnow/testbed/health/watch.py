"""Watches the replicas for what their phases allow: it excuses the time that one takes to load, and
names one that does not come back or has stopped reading. Nothing here waits.
"""

from collections.abc import Collection
from math import inf

from winnow.testbed.deployment import Deployment
from winnow.testbed.openflow.control import ControlPort
from winnow.testbed.openflow.phases import Phase, Sign


class HealthWatch:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._ports = deployment.control_ports
        self._check = deployment.target.check
        self.has_started = False
        self._started_s = inf  # when the start-up ended
        self.has_probed = False  # with a probe that no recorded input would bring about again
        self.is_loading = False  # whether a restarted replica listens, but is not at work yet
        self.loading_s = 0.0  # for how long that has been so, in the whole run
        self.watches_between_settles = False  # for messages that a replica leaves unread
        self._next_watch_s = 0.0
        self._hidden_deadlock = ""

    def note_started(self) -> None:
        """Finds out, once all have started, which silence of a replica is no sign of a deadlock.

        One of several replicas may accept no switch until it leads. It may also greet them and
        read nothing, while another reads. Either is believed only if one does so from the start.
        """
        self.has_started, self._started_s = True, self._deployment.now_s
        ports = self._ports
        greet_only = [port.has_greeted_only for port in ports]
        for port in ports:
            port.health.may_greet_only = any(greet_only) and not all(greet_only)
        has_standbys = len(ports) > 1 and not all(port.is_serving for port in ports)
        for port in ports:
            port.health.may_stand_by = has_standbys

    def note_loading(self, passed_s: float) -> None:
        """A replica may listen at once, and load afterwards. Until it speaks, for `startup` at
        most, it has not started. A standby is not waited for, since it may never speak.
        """
        deployment = self._deployment
        self.is_loading = False
        for port in self._ports:
            if not (port.may_be_loading and deployment.is_reachable(port.replica)):
                continue
            if port.health.may_stand_by and not self._is_needed_to_lead(port):
                port.health.saw(Sign.STANDS_BY)
            elif deployment.is_majority(
                deployment.is_reachable
            ):  # or else it may be waiting for the others
                port.health.loaded_for(passed_s, self._check.startup_s)
                self.is_loading = True
        self.loading_s += passed_s if self.is_loading else 0.0

    def _is_needed_to_lead(self, port: ControlPort) -> bool:
        """Whether a replica was the last to serve the switches, and no other has been running
        since then. Whichever serves them next must then have been restarted, and silent until then,
        so to wait excuses no slow takeover.
        """
        deployment = self._deployment
        if not self._served_last(port):
            return False
        until_s = port.served_until_s
        heirs = {it.number for it in deployment.replicas if it.main.started_s < until_s} - {
            port.replica
        }
        return not any(map(deployment.is_reachable, heirs))

    def is_any_starting(self) -> bool:
        """Whether a process has yet to get ready, listen or load, and still has time for that."""
        deployment = self._deployment
        since_s = deployment.now_s - self._check.startup_s
        unheard = (it.replica for it in self._ports if not it.has_been_reached)
        starting = (
            *deployment.supervisor.unready(),
            *(deployment.replicas[it].main for it in unheard),
        )
        return self.is_loading or any(
            each.started_s > since_s and not deployment.is_hindered(each.id.machine)
            for each in starting
        )

    @property
    def why_absent(self) -> str:
        """Names a restarted process that has not come back although it has had the time, or returns
        "". The other replicas may be a sound majority, but its return was never put to the test.
        """
        limit = f"within {self._check.startup_s:g} s"
        for member in self._deployment.supervisor.unready():
            if member.is_overdue:
                return f"{member} was not ready {limit}: {member.why_unready}"
        for port in self._ports:
            if port.health.phase is Phase.OVERDUE and not port.has_been_reached:
                return f"replica {port.replica} {port.why_unreached[0]} {limit}"
        return ""

    @property
    def startup_left_s(self) -> float:
        """How much of `startup` the latest process to be restarted still has. It may listen at
        once and read only when it has loaded, so its silence until then is no sign of a deadlock.
        """
        deployment = self._deployment
        latest_s = max(member.started_s for member in deployment.supervisor.members)
        if latest_s < self._started_s:
            return 0.0
        return max(latest_s + self._check.startup_s - deployment.now_s, 0.0)

    def probe_replicas(
        self, at_once: int | None = None, only: Collection[int] | None = None
    ) -> list[ControlPort]:
        """Gives each replica that no fault hinders something to read. Returns their ports."""
        ports = [port for port in self._ports if self._may_read(port.replica)]
        ports = [
            port for port in ports if only is None or (port.replica in only and port.is_serving)
        ]
        for port in ports:
            port.probe(at_once, may_be_waiting=not self._deployment.are_all_in_service)
            self.has_probed = True
        return ports

    def why_unread(self, probed: list[ControlPort]) -> str:
        """Names a replica that has yet to read its probe, or returns "". A standby need not read,
        but the last replica to serve the switches is no standby until another has taken over.
        To read is not enough if none of them speaks.
        """
        for port in [each for each in probed if not each.has_read_probe()]:
            if not port.is_standing_by or self._served_last(port):
                return f"replica {port.replica} had stopped reading from its switches"
        return "the controller has said nothing on its new connections" if self._is_mute() else ""

    def leaves_switches_waiting(self, port: ControlPort) -> bool:
        """Whether a replica that should serve the switches listens, but has no connection to any.
        Its listener's queue is then full, and there is nothing to send a probe on.
        """
        is_needed = self._deployment.are_all_in_service and (
            not port.health.may_stand_by or self._served_last(port)
        )
        return is_needed and port.leaves_calls_waiting

    def why_deadlock_is_hidden(self) -> str:
        """Names a replica that seemed deadlocked until it lost its connections, or returns ""."""
        self._watch_for_deadlock()
        return self._hidden_deadlock

    def note_still(self) -> None:
        """Call it whenever the controller is idle."""
        if self.watches_between_settles and self._deployment.now_s >= self._next_watch_s:
            self._watch_for_deadlock()

    def _watch_for_deadlock(self) -> None:
        grace_s = self._check.grace_s
        self._next_watch_s = self._deployment.now_s + grace_s / 2
        for port in self._ports:
            if port.has_lost_unread(grace_s, self._may_read(port.replica)):
                self._hidden_deadlock = (
                    f"replica {port.replica} had read nothing from a switch for all of `grace` "
                    "when it lost its connections, so it may have been deadlocked"
                )

    def _may_read(self, replica: int) -> bool:
        deployment = self._deployment
        return deployment.is_in_service(replica) and not deployment.is_hindered(replica)

    def _is_mute(self) -> bool:
        """Whether no replica speaks to a switch any longer, though no fault stands in the way."""
        deployment = self._deployment
        is_hindered = deployment.cut_channels or deployment.exchange.conditions.are_any
        if is_hindered or deployment.exchange.holds_any or not deployment.target.controls_switches:
            return False
        return deployment.are_all_in_service and all(port.is_mute for port in self._ports)

    def _served_last(self, port: ControlPort) -> bool:
        return port is max(self._ports, key=lambda each: each.served_until_s)
