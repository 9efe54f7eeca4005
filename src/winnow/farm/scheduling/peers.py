"""Which coordinators are alive, and which of them should take a job. No I/O."""

import hashlib
from collections.abc import Collection

# A coordinator loses its jobs after the first of these silences, and gets no new ones after the
# second.
TAKE_OVER_S = 8.0
PRESENT_S = 2.5


class Peers:
    """Which coordinators are alive, judged by when each last sent its regular report."""

    def __init__(self, session: str) -> None:
        self._session = session
        self._heard_s: dict[str, float] = {}
        self._claimed_s: dict[str, float] = {}
        self._listening_since_s = 0.0

    def heard(self, session: str, now_s: float) -> None:
        if session == self._session and not self._is_present(session, now_s):
            self._listening_since_s = now_s
        self._heard_s[session] = now_s

    def resigned(self, session: str) -> None:
        """Notes that a coordinator has given up its jobs, so others can take them without
        a wait.
        """
        self._heard_s.pop(session, None)
        self._claimed_s.pop(session, None)

    def claimed(self, session: str, now_s: float) -> None:
        """Notes that the coordinator `session` has taken a job, which counts as a sign of life.

        Otherwise two coordinators that cannot hear each other would keep taking the same jobs from
        one another.
        """
        self._claimed_s[session] = now_s

    def present(self, now_s: float) -> list[str]:
        return sorted(session for session in self._heard_s if self._is_present(session, now_s))

    def is_gone(self, session: str, now_s: float) -> bool:
        # Silence counts only while our own bulletins come back, or it may be we who are deaf.
        signs_s = (self._heard_s.get(session, 0.0), self._claimed_s.get(session, 0.0))
        since_s = max(*signs_s, self._listening_since_s)
        return self._is_present(self._session, now_s) and now_s - since_s > TAKE_OVER_S

    def has_settled(self, now_s: float) -> bool:
        """Whether this coordinator has listened for long enough to know which others are alive."""
        return self._is_present(self._session, now_s) and now_s - self._listening_since_s > 0.6

    def _is_present(self, session: str, now_s: float) -> bool:
        return session in self._heard_s and now_s - self._heard_s[session] < PRESENT_S


def home_of(job_id: str, sessions: Collection[str]) -> str:
    """The coordinator that should take this job.

    This is rendezvous hashing, so when a coordinator comes or goes, only its own jobs move.
    """
    return max(sessions, key=lambda session: hashlib.sha256(f"{session}{job_id}".encode()).digest())
