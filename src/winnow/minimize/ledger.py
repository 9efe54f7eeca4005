"""What the minimizer has recorded of its search, and the rules that no search may break.

An *attempt* is one replay, and a *subsequence* is the shortened trace that it tries. That has *hit*
if a replay reproduced the bug. Its *orderings* are its constraints on the order of events.

- An attempt's number is used once, and it ends or is lost once.
- A verdict is written once, when no attempt of its subsequence is running. None starts after it.
- Only a subsequence that has hit gets a *batch*, the five conclusive attempts of a certificate,
  and it gets only one.
- Only a certified subsequence is reported, and neither inputs nor orderings rise between reports.

A batch runs in real time. The kind of clock is no part of a subsequence's identity.
"""

from dataclasses import dataclass, field

from winnow.diagnosis.pattern import pattern_of
from winnow.minimize.entries import (
    ALONE,
    BATCH_SIZE,
    HITS_TO_CERTIFY,
    Certificate,
    Ended,
    Entry,
    Finished,
    Lost,
    NumberedAttempt,
    Reported,
    Sealed,
    Started,
    Verdict,
)
from winnow.replay.attempt import ANOTHER_BUG, Attempt, Subsequence
from winnow.trace.sameness import same_violation
from winnow.trace.targets.target import AT_ONCE
from winnow.trace.violation import Violation

# A crash whose last words are random looks new every time.
_MOST_FINDINGS_OF_A_KIND = 20


class LedgerError(Exception):
    """An entry for a search's log breaks one of the log's rules. The entry was not recorded."""


@dataclass
class Standing:
    """What a search's log says of one shortened trace: how its replays ended, and its verdict.

    The counts include the five replays that are to certify it.
    """

    subsequence: Subsequence
    identity: str
    hits: int = 0
    misses: int = 0
    has_skipping_hit: bool = False
    running: dict[int, Started] = field(default_factory=dict)
    batch: list[NumberedAttempt] = field(default_factory=list)
    replaced: list[NumberedAttempt] = field(default_factory=list)
    alone: list[Attempt] = field(default_factory=list)  # those with no other at work beside them
    has_crowded_batch: bool = False  # some replay of its batch has started among others
    verdict: Verdict | None = None

    @property
    def batch_hits(self) -> int:
        return sum(each.attempt.outcome == "reproduced" for each in self.batch)

    @property
    def batch_places(self) -> int:
        """How many of the five replays that are to certify this trace have yet to be started."""
        running = sum(started.in_batch for started in self.running.values())
        return BATCH_SIZE - len(self.batch) - running

    def seal(self) -> Sealed | None:
        """Returns the log entry with this trace's final verdict: certified, flaky or does not
        reproduce.

        Returns None while its replays allow no verdict, or if it has one already.
        """
        if self.running or self.verdict is not None:
            return None
        if len(self.batch) == BATCH_SIZE:
            # A replay that flooded is replaced for lack of a log, but it did not show the bug.
            replays = BATCH_SIZE + sum(each.attempt.is_miss_without_log for each in self.replaced)
            has_passed = self.batch_hits * BATCH_SIZE >= HITS_TO_CERTIFY * replays
            verdict: Verdict = "certified" if has_passed else "flaky"
            return Sealed(self.identity, verdict, BATCH_SIZE - self.batch_hits)
        if self.misses and not self.hits:
            return Sealed(self.identity, "does-not-reproduce", self.misses)
        return None


@dataclass(frozen=True)
class Finding:
    """A violation that a replay ran into, other than the one that is being minimized."""

    attempt_number: int
    violation: Violation
    is_a_look_alike: bool = False  # it is another bug with the recorded violation
    pattern: str = ""  # of a look-alike's diagnosis, since its violation does not tell it apart

    @classmethod
    def of(cls, number: int, attempt: Attempt) -> "Finding":
        assert attempt.violation
        is_alike = attempt.reason.startswith(ANOTHER_BUG)
        pattern = pattern_of(attempt.finding) if is_alike and attempt.finding else ""
        return cls(number, attempt.violation, is_alike, pattern)

    def repeats(self, earlier: "Finding") -> bool:
        """Whether it adds nothing to an earlier one of its kind. A crash or a log line names its
        bug. The place of a lost frame does not, since each cut of the trace moves it.
        """
        if (self.is_a_look_alike, self.pattern) != (earlier.is_a_look_alike, earlier.pattern):
            return False
        is_named = self.violation.invariant in AT_ONCE
        return not is_named or same_violation(earlier.violation, self.violation)


class SearchLedger:
    def __init__(self) -> None:
        self.standings: dict[Subsequence, Standing] = {}
        self.running: dict[int, Standing] = {}
        self.findings: dict[int, Finding] = {}  # the first of each bug, by its attempt's number
        self.best: Certificate | None = None
        self.finished: Finished | None = None
        self.replays = 0  # attempts that were started, whatever became of them
        self.wasted = 0  # those of them that were lost or spoilt, and so proved nothing
        self.next_number = 0
        self._has_skipping_misled = False
        self._by_identity: dict[str, Standing] = {}
        self._used_numbers: set[int] = set()

    def may_start(self, subsequence: Subsequence, in_batch: bool) -> bool:
        if self.finished is not None:
            return False
        standing = self.standings.get(subsequence)
        if standing is None:
            return not in_batch
        if standing.verdict is not None:
            return False
        return not in_batch or (standing.hits > 0 and standing.batch_places > 0)

    def needs_real_time(self, in_batch: bool) -> bool:
        """Whether a replay must run in real time, and not skip the time in which the controller
        idles.

        The five replays of a certificate (`in_batch`) must. So must all others, once a trace that
        reproduced the bug with time skipped has failed to be certified, unless chance explains
        that.
        """
        return in_batch or self._has_skipping_misled

    def may_report(self, inputs: int, orderings: int) -> bool:
        best = self.best
        return best is None or (inputs <= best.inputs and orderings <= best.orderings)

    def is_new_finding(self, attempt: Attempt, was_overlapped: bool = False) -> bool:
        """Overlapped bursts may ask more of a controller at once than the user meant to."""
        if attempt.outcome != "missed" or attempt.violation is None or was_overlapped:
            return False
        if attempt.violation.witnesses[0].is_unheard:
            return False  # leaving inputs out has caused it
        found, kind = Finding.of(self.next_number, attempt), _kind_of(attempt.violation)
        kin = [each for each in self.findings.values() if _kind_of(each.violation) == kind]
        return len(kin) < _MOST_FINDINGS_OF_A_KIND and not any(map(found.repeats, kin))

    def record(self, entry: Entry) -> None:
        match entry:
            case Started():
                self._start(entry)
            case Ended():
                self._end(entry)
            case Lost():
                self._take_running(entry.number)
                self.wasted += 1
            case Sealed():
                self._seal(entry)
            case Reported():
                self._report(entry)
            case Finished():
                _require(self.finished is None, "the search has already finished")
                _require(entry.certified == (self.best is not None), "the reports say otherwise")
                self.finished = entry

    def _start(self, started: Started) -> None:
        number, subsequence = started.number, started.subsequence
        _require(number not in self._used_numbers, f"attempt {number} was started before")
        _require(
            self.may_start(subsequence, started.in_batch),
            f"attempt {number}: its subsequence has a verdict, or has no place in a batch",
        )
        standing = self.standings.get(subsequence)
        if standing is None:
            standing = Standing(subsequence, subsequence.identity())
            self.standings[subsequence] = self._by_identity[standing.identity] = standing
        standing.running[number] = started
        standing.has_crowded_batch |= started.in_batch and started.kind != ALONE
        self.running[number] = standing
        self._used_numbers.add(number)
        self.next_number = max(self.next_number, number + 1)
        self.replays += 1

    def _take_running(self, number: int) -> tuple[Standing, Started]:
        _require(number in self.running, f"attempt {number} is not running")
        standing = self.running.pop(number)
        return standing, standing.running.pop(number)

    def _end(self, ended: Ended) -> None:
        number, attempt = ended.number, ended.attempt
        _require(
            number not in self.running or self.running[number].identity == attempt.subsequence,
            f"attempt {number} answers for another subsequence than it was given",
        )
        standing, started = self._take_running(number)
        self.wasted += attempt.is_spoilt
        standing.hits += attempt.outcome == "reproduced"
        standing.has_skipping_hit |= attempt.outcome == "reproduced" and attempt.skipped_s > 0
        standing.misses += attempt.outcome == "missed"
        if started.in_batch:
            place = standing.replaced if attempt.outcome == "inconclusive" else standing.batch
            place.append(NumberedAttempt(number, attempt))
        if started.kind == ALONE and not attempt.is_spoilt:
            standing.alone.append(attempt)
        if self.is_new_finding(attempt, started.subsequence.overlaps):
            self.findings[number] = Finding.of(number, attempt)

    def _seal(self, sealed: Sealed) -> None:
        standing = self._by_identity.get(sealed.subsequence)
        if standing is None or standing.seal() != sealed:
            raise LedgerError(f"the attempts of {sealed.subsequence} do not allow that verdict")
        standing.verdict = sealed.verdict
        if sealed.verdict == "flaky" and standing.has_skipping_hit:
            self._has_skipping_misled |= not self._may_have_failed_by_chance(standing)

    def _may_have_failed_by_chance(self, failed: Standing) -> bool:
        """Whether a failed batch had a hit, and its inputs have also missed outside a batch."""
        return failed.batch_hits > 0 and any(
            each.hits and each.misses > len(each.batch) - each.batch_hits
            for each in self.standings.values()
            if each.subsequence.inputs == failed.subsequence.inputs
        )

    def _report(self, reported: Reported) -> None:
        certificate = reported.certificate
        standing = self.standings.get(certificate.subsequence)
        _require(
            standing is not None
            and standing.verdict == "certified"
            and tuple(standing.batch) == certificate.attempts,
            "only a certified subsequence is reported, and with its own batch",
        )
        _require(self.may_report(certificate.inputs, certificate.orderings), "a result never grows")
        _require(self.finished is None, "results come before the search finishes")
        self.best = certificate


def _kind_of(violation: Violation) -> tuple[str, str]:
    return violation.invariant, violation.witnesses[0].kind


def _require(holds: bool, complaint: str) -> None:
    if not holds:
        raise LedgerError(complaint)
