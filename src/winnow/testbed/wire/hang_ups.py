"""Shows the peer of a dead process the end of their connection: a close or a reset, whichever the
dead process's socket gives.

That can take a while, in which the other connections must be served. The kernel frees a killed
process's memory before it closes its sockets. And a reset would throw away what the peer has yet
to read, though the dead process was told that it had arrived.
"""

from collections.abc import Callable
from dataclasses import dataclass

from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.system.poller import Wire

_SLOW_DEATH = "a killed process was slow to die, so its peer saw a close in place of any reset"
_LOST_UNREAD = "a process wrote to a killed peer, and so lost some of what it had yet to read"


@dataclass(eq=False)
class HangUp:
    dead: Wire
    survivor: Wire
    peer: ProcessId  # whom `survivor` leads to
    until_s: float  # the real time after which the dead socket is taken to have closed
    on_guess: Callable[[str], None]  # is told where plain TCP may have done otherwise

    def __post_init__(self) -> None:
        self._received_bytes = 0  # from the peer, by the time that the dead socket had ended
        self.dead.hold_back(False)
        self.survivor.hold_back(False)

    @property
    def awaits_a_death(self) -> bool:
        return self.dead.is_open

    def tend(self, real_s: float, wait_s: float = 0.0) -> bool:
        """Passes the end on if that is due. Returns False once it has."""
        survivor = self.survivor
        if self.dead.is_open:
            if not self.dead.await_end(wait_s):
                if real_s < self.until_s:
                    return True
                self.on_guess(_SLOW_DEATH)
            self.dead.close(reset=True)
            self._received_bytes = survivor.received_bytes
        survivor.flush()
        would_lose = survivor.has_unsent or (
            self.dead.was_aborted and survivor.would_lose_by_a_reset
        )
        # A peer that writes on may never read, and must learn of the end all the same.
        if would_lose and survivor.received_bytes == self._received_bytes:
            return True
        if would_lose:
            self.on_guess(_LOST_UNREAD)
        survivor.close(reset=self.dead.was_aborted)
        return False

    def abandon(self) -> None:
        """The peer has died too, or the run is over."""
        self.dead.close(reset=True)
        self.survivor.close(reset=True)
