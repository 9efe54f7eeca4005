"""A bug in one line, as every command that lists bugs prints it."""

from winnow.farm.bugs.records import Bug
from winnow.trace.words import counted


def describe_bug(bug: Bug) -> str:
    what = bug.name
    if bug.state == "unsorted":
        what = f"no minimal trace, {counted(bug.open_jobs, 'job')} not yet ended"
        what += "; it came back only on the skipping clock" if bug.is_by_skipping else ""
        what += "; it was seen only under steering or after a stall" if bug.freeze else ""
    elif bug.shapes > 1:
        what += f" ({bug.shapes} triggers)"
    if bug.state == "fixed" and not bug.is_closed:
        what += f" (still open: it passes on {bug.fixed_build}, but not yet on the current build)"
    if bug.maybe_back_build:
        what += f" (it may be back: {bug.maybe_back_build} has it, but may be older than the fix)"
    if bug.doubt:
        what += " (in doubt: its result may show another bug than its failure did)"
    if bug.second_searches:
        what += f" (and the second search of {counted(bug.second_searches, 'counted run')})"
    failures = counted(bug.failures, "failure")
    return f"{bug.bug}  {bug.state:<9}  {failures:>14}  {bug.invariant} in {bug.target}: {what}"
