"""What became of the replays that this process has heard the end of, for Prometheus."""

from collections import Counter

from winnow.replay.attempt import Attempt

# By purpose and outcome. A search asks many questions whose answer is a miss, so only the replays
# of a certificate say how well bugs reproduce.
REPLAYS: Counter[tuple[str, str]] = Counter(
    {
        (purpose, outcome): 0
        for purpose in ("search", "certificate")
        for outcome in ("reproduced", "missed", "inconclusive")
    }
)


def count_replay(attempt: Attempt, in_batch: bool) -> None:
    REPLAYS["certificate" if in_batch else "search", attempt.outcome] += 1
