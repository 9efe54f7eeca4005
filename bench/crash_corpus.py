"""The kinds of log that have misled the comparison of crashes, and how some designs fare.

    python -m bench.crash_corpus

No controller runs. Each case says what its runs would log. See journal/comparing-crashes.md.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import cycle, islice
from pathlib import Path

from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.crash_noise import SIGHTINGS, CrashNoise
from winnow.replay.crash_remarks import CrashRemarks
from winnow.testbed.processes.crash import crash_violation
from winnow.trace.crashes import names_in
from winnow.trace.sameness import same_violation
from winnow.trace.violation import Violation

LAST_INPUTS = "<inputs>\n"  # in a log, where the last group of inputs began
STACK = 'Traceback (most recent call last):\n  File "a.py", line 3, in f\n    f()\nOSError\n'


@dataclass(frozen=True)
class Case:
    is_same: bool
    recorded: str
    seen: str  # by a replay of fewer inputs
    whole: tuple[str | None, ...] = ()  # by replays of all, in turn, if not as recorded. None lives
    survived: str = ""  # by a run that lacks the trigger

    def whole_logs(self) -> Iterator[str | None]:
        return cycle(self.whole or (self.recorded,))


def _only_recorded(is_same: bool, recorded: str, seen: str) -> Case:
    return Case(is_same, recorded, seen, (seen,))


CASES = {
    "the same complaint": Case(True, "no route\nbye", "no route\nbye"),
    "another input's remark": Case(True, "moved\nno route", "no route", survived="moved"),
    "a remark in the replay": Case(True, "no route", "moved\nno route", survived="moved"),
    "a remark that never comes again": _only_recorded(True, "slow\nno route", "no route"),
    "such a remark and a farewell": _only_recorded(True, "slow\nno route\nbye", "no route\nbye"),
    "such a remark after a report": _only_recorded(True, "FATAL no route\nslow", "FATAL no route"),
    "such a remark, marked INFO": _only_recorded(True, "no route\nINFO slow", "no route"),
    "such a remark, and a miss": Case(
        True, "slow\nno route", "no route", (None, *["no route"] * SIGHTINGS)
    ),
    "a remark that only some crashes make": Case(
        True,
        "no route\nslow\nbye",
        "no route\nbye",
        (*["no route\nbye"] * 7, "no route\nslow\nbye"),
    ),
    "an error that never comes again": _only_recorded(True, "ERROR slow\nno route", "no route"),
    "a chance line before the last inputs": _only_recorded(
        True, f"slow\n{LAST_INPUTS}no route", "no route"
    ),
    "other lines before the last inputs, and only a farewell": Case(
        True, f"slow\n{LAST_INPUTS}bye", f"idle\n{LAST_INPUTS}bye"
    ),
    "an earlier input's line": Case(
        True, f"moved\n{LAST_INPUTS}no route", "no route", survived="moved"
    ),
    "the last inputs' own INFO lines": Case(True, "INFO both\nno route", "INFO one\nno route"),
    "steady chatter after a stack": Case(True, f"{STACK}stopping arp", STACK),
    "such chatter and a farewell": Case(True, f"{STACK}stopping arp\nbye", f"{STACK}bye"),
    "chance chatter after a stack": Case(
        True, f"{STACK}stopping arp", STACK, (f"{STACK}stopping arp", STACK)
    ),
    "an error of the shutdown": Case(True, f"{STACK}ERROR cancelled\nbye", f"{STACK}bye"),
    "chatter in the replay alone": Case(True, STACK, f"{STACK}stopping arp"),
    "another complaint": Case(False, "no route\nbye", "no lease\nbye"),
    "another complaint in every replay": _only_recorded(False, "no route\nbye", "no lease\nbye"),
    "a farewell alone": Case(False, "no route\nbye", "bye"),
    "a farewell alone, mostly": Case(
        False, "no route\nbye", "bye", (*["bye"] * 7, "no route\nbye")
    ),
    "a farewell alone, and no crash of the whole": Case(False, "no route\nbye", "bye", (None,)),
    "a farewell alone, now and then": Case(False, "no route\nbye", "bye", ("bye", None)),
    "a complaint in the replay alone": _only_recorded(False, "bye", "no route\nbye"),
    "a silent exit in every replay": _only_recorded(False, "no route", ""),
    "an error, and a farewell in every replay": _only_recorded(False, "ERROR no route\nbye", "bye"),
    "two complaints after a caught stack": Case(False, f"{STACK}no route", f"{STACK}no lease"),
    "an error after a caught stack": Case(False, f"{STACK}ERROR no route\nbye", f"{STACK}bye"),
    "a complaint that can be survived": Case(
        False, "no route", "no lease", survived="no route\nno lease"
    ),
    "a complaint after a caught stack": Case(False, f"{STACK}no route", STACK),
    "an input during the shutdown": Case(False, f"no route\n{LAST_INPUTS}bye", "bye"),
    "complaints marked INFO": Case(False, "INFO no route\nbye", "INFO no lease\nbye"),
    "a complaint that never comes again": _only_recorded(False, "no route\nbye", "bye"),
    "a rare complaint before an unknown farewell": Case(
        False, "no route\nit is over", "it is over", ("it is over", "no route\nit is over")
    ),
}


def _lines_of(log: str) -> list[str]:
    return log.replace(LAST_INPUTS, "").splitlines()


def _crash(log: str) -> Violation:
    stale_lines = log.rpartition(LAST_INPUTS)[0].count("\n")
    return crash_violation(0, 1, _lines_of(log), stale_lines=stale_lines)


def by_winnow(case: Case) -> bool:
    recorded, survived = _crash(case.recorded), names_in(_lines_of(case.survived))
    whole = (None if log is None else _crash(log) for log in case.whole_logs())
    remarks = CrashRemarks(recorded, (0, 1), lambda _: survived, lambda: next(whole))
    noise = CrashNoise(recorded, remarks=remarks)

    def run(_inputs: Subsequence | None, _log: Path | None) -> Attempt:
        seen = noise.marked(_crash(case.seen))
        is_hit = same_violation(recorded, seen)
        return Attempt("reproduced" if is_hit else "missed", "", violation=seen)

    return noise.replay(run, Subsequence((1,)), None).outcome == "reproduced"


def by_experiment_alone(case: Case) -> bool:
    """A design that lost. It reads nothing into a log: a line belongs to the crash if every replay
    of the whole trace says it, and no run has survived it.
    """
    logs = (case.recorded, *islice(case.whole_logs(), SIGHTINGS))
    whole = [names_in(_lines_of(log)) for log in logs if log is not None]
    seen, survived = (names_in(_lines_of(log)) for log in (case.seen, case.survived))
    return set.intersection(*whole) - survived <= seen <= survived.union(*whole)


def by_last_line(case: Case) -> bool:
    """A design that lost. It takes "the last message" to be the last line, whatever that says."""
    return _lines_of(case.recorded)[-1:] == _lines_of(case.seen)[-1:]


def main() -> None:
    for compare in (by_winnow, by_experiment_alone, by_last_line):
        wrong = [name for name, case in CASES.items() if compare(case) != case.is_same]
        print(f"{compare.__name__}: {len(wrong)} of {len(CASES)} are wrong")
        for name in wrong:
            print(f"  {'a false miss' if CASES[name].is_same else 'a false hit '}  {name}")


if __name__ == "__main__":
    main()
