"""Other ways to tell a duplicate, on real traces of the three bugs that leave a dead link in use.

python -m bench.alternatives.other_probes out/corpus

Each bug in turn is the known one, with its cause from its first trace in the folder. The table
says how many of the other traces each way takes for a duplicate, and its seconds of replay.
"""

import argparse
import statistics
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from bench.corpus import BUGS, Case, make_case
from winnow.minimize.causes import Cause, CauseMatcher, cause_of
from winnow.minimize.entries import Ended, Started
from winnow.minimize.outline import Outline, outline_of
from winnow.minimize.probe import Probe
from winnow.replay.attempt import Attempt, Gap, Subsequence
from winnow.replay.driver import Replayer
from winnow.replay.graph import END
from winnow.trace.file import read_trace

ALIKE = ("lost-update", "damping-expiry", "takeover-gap")
SUSPECTS = 12

Replay = Callable[[Subsequence], Attempt]


def by_inputs_alone(outline: Outline, cause: Cause, replay: Replay) -> bool:
    """No replay: the trace has a match."""
    return bool(CauseMatcher(outline).matches(cause))


def by_kinds(outline: Outline, cause: Cause, replay: Replay) -> bool:
    """No matching: the most suspect inputs of the cause's kinds fail."""
    kinds = {step.kind for step in cause.inputs}
    ranked = sorted(outline.inputs, key=lambda each: -each.suspicion)
    kept = [each.number for each in ranked if each.kind in kinds][:SUSPECTS]
    candidate = Subsequence(tuple(sorted(kept)), gaps=(Gap(END, cause.last_gap_s),))
    return any(replay(candidate).outcome == "reproduced" for _ in range(3))


def by_taking_away(outline: Outline, cause: Cause, replay: Replay) -> bool:
    """The whole trace no longer fails without its best match."""
    for match in CauseMatcher(outline).matches(cause)[:1]:
        rest = tuple(each.number for each in outline.inputs if each.number not in match.inputs)
        return replay(Subsequence(rest)).outcome != "reproduced"
    return False


def by_probe(outline: Outline, cause: Cause, replay: Replay) -> bool:
    probe = Probe(outline)
    while isinstance(step := probe.next_step([cause]), Subsequence):
        number = probe.ledger.next_number
        probe.record(Started(number, step))
        probe.record(Ended(number, replay(step)))
    return step.finding == "duplicate"


WAYS = (by_inputs_alone, by_kinds, by_taking_away, by_probe)


def _known_cause(case: Case) -> Cause:
    timer_s = BUGS[case.bug].timer_s
    result = Subsequence(case.cause, gaps=(Gap(END, timer_s),) if timer_s else ())
    cause = cause_of(outline_of(read_trace(case.path)), result)
    assert cause is not None
    return cause


def _try_all(case: Case, causes: dict[str, Cause]) -> list[tuple[str, bool, bool, float]]:
    """For each way and known bug: whether this is that bug, is taken for it, and the seconds."""
    trace = read_trace(case.path)
    outline, replayer = outline_of(trace), Replayer(trace)
    attempts: list[Attempt] = []

    def replay(subsequence: Subsequence) -> Attempt:
        attempts.append(replayer.attempt(subsequence))
        return attempts[-1]

    rows = []
    for way in WAYS:
        for bug, cause in causes.items():
            attempts.clear()
            is_taken = way(outline, cause, replay)
            rows.append(
                (way.__name__, bug == case.bug, is_taken, sum(each.seconds for each in attempts))
            )
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path)
    parser.add_argument("--size", default="full")
    parser.add_argument("--seed", type=int, default=9200)
    parser.add_argument("--traces", type=int, default=3, help="of each bug, besides its first")
    parser.add_argument("--jobs", type=int, default=3)
    arguments = parser.parse_args()
    bugs = ALIKE * (arguments.traces + 1)
    record = partial(make_case, size=arguments.size, folder=arguments.corpus, all_bugs=True)
    found = defaultdict(list)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        cases = list(pool.map(record, bugs, range(arguments.seed, arguments.seed + len(bugs))))
        causes = {case.bug: _known_cause(case) for case in cases[: len(ALIKE)]}
        for rows in pool.map(partial(_try_all, causes=causes), cases[len(ALIKE) :]):
            for way, is_duplicate, is_taken, seconds in rows:
                found[way, is_duplicate].append((is_taken, seconds))
    for (way, is_duplicate), tries in sorted(found.items()):
        print(
            f"{way:16} {'duplicates' if is_duplicate else 'other bugs'}: "
            f"{sum(is_taken for is_taken, _ in tries)} of {len(tries)} taken for duplicates, "
            f"{statistics.fmean(seconds for _, seconds in tries):.1f} s each"
        )


if __name__ == "__main__":
    main()
