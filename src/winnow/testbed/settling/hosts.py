"""What the hosts send of their own accord during a settle, as real hosts would."""

from math import inf

from winnow.fabric.checking.real_frames import HostFlow
from winnow.fabric.wiring import Place
from winnow.testbed.testbed import Testbed
from winnow.trace.violation import Violation

# A host tries again each second, as `ping` does. It tries this often within a short `grace` too,
# since a controller may set a path up by one switch for each frame.
_LONGEST_RETRY_S, _RETRIES_IN_GRACE = 1.0, 16


class Hosts:
    """They first speak when the controller has gone quiet, and so can hear them.

    A host on a new port repeats its ARP. It goes on for as long as an invariant is violated, since
    a controller may wait for a timer before it opens a port. A host whose frame has not arrived
    sends that again until it does.
    """

    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._grace_s = testbed.target.check.grace_s
        self._retry_s = min(_LONGEST_RETRY_S, self._grace_s / _RETRIES_IN_GRACE)
        self._new_ports: set[Place] = set()
        self._announce_at_s = self._retry_at_s = 0.0
        # When the missing frames will have had all of `grace`, and the last of them its answer.
        self._give_up_at_s = inf

    def speak(self, elapsed_s: float, is_violated: bool) -> bool:
        """Sends the frames that are due, and returns whether there were any."""
        if has_sent := self._announce(elapsed_s, is_violated) or self._send_again(elapsed_s):
            self._tell_the_controller()
        return has_sent

    def try_the_controller(self, elapsed_s: float) -> bool:
        """Sends frames whose fate the tables leave to the controller, if the inputs have sent none.
        Returns whether it did. Call it only as a run ends, since these frames teach a controller
        where the hosts are, which could hide a bug from later inputs.
        """
        if not self._are_losses_judged() or not (untried := self._testbed.network.untried_frames()):
            return False
        self._send(untried, elapsed_s)
        self._tell_the_controller()
        return True

    def _are_losses_judged(self) -> bool:
        return self._testbed.checker.judges("blackhole") and self._testbed.is_judged()

    def _tell_the_controller(self) -> None:
        self._testbed.exchange.send_from_switches(self._testbed.recording.next_position - 1)
        self._testbed.quiet.restart()

    def have_given_up(self, violation: Violation, elapsed_s: float) -> bool:
        """False if the violation is that of a real frame which may still arrive in time."""
        return not violation.witnesses[0].is_real or elapsed_s >= self._give_up_at_s

    def _announce(self, elapsed_s: float, is_violated: bool) -> bool:
        testbed, network = self._testbed, self._testbed.network
        is_again = bool(self._new_ports) and is_violated and elapsed_s >= self._announce_at_s
        if not (is_again or network.new_ports) or not testbed.is_judged():
            return False
        fresh = {place for place in network.new_ports if network.is_up(place[0])}
        if not (is_again or fresh):
            return False
        network.new_ports -= fresh
        self._new_ports |= fresh
        self._announce_at_s = elapsed_s + self._grace_s / 4
        network.announce_hosts(self._new_ports, testbed.now_s)
        return True

    def _send_again(self, elapsed_s: float) -> bool:
        missing = self._testbed.network.missing_frames() if elapsed_s >= self._retry_at_s else []
        if not (missing and self._are_losses_judged()):
            return False
        self._send(missing, elapsed_s)
        return True

    def _send(self, flows: list[HostFlow], elapsed_s: float) -> None:
        self._retry_at_s = elapsed_s + self._retry_s
        self._give_up_at_s = min(self._give_up_at_s, self._retry_at_s + self._grace_s)
        self._testbed.network.send_all(flows, self._testbed.now_s)
