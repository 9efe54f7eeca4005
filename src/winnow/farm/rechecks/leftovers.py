"""Once a bug's smallest trace passes on a new build, finds which of its failures were another bug.

The list of bugs puts failures together by their diagnoses, which two bugs can share. A fix is the
one test that cannot be fooled, so every other failure that is listed under the bug is replayed on
the fixed build:

- The minimized traces that still fail become a bug of their own, and later ones with the same
  inputs (the same *road*) join them.
- A failure that was never minimized and still fails is minimized now, and goes where its result
  belongs (`triage/sorting.py`).
"""

from winnow.farm.client import Client
from winnow.farm.rechecks.farm_replays import FarmReplays
from winnow.farm.triage.records import Bug
from winnow.fixes.checking import FixReport
from winnow.trace.targets.target import Target
from winnow.trace.words import counted

# A result came back in three of five replays at least, so five more miss it once in a hundred.
_REPLAYS_OF_A_ROAD = 5
# There may be thousands of these. One that is missed is found again by fuzzing the fixed build.
_REPLAYS_OF_A_DUPLICATE = 2


def is_gone_by_its_own_road(report: FixReport) -> bool:
    """Whether the check of a fix found the bug gone, at least from its main traces.

    It is also True if the only traces that still fail are those that reach the bug by other inputs,
    since they may really be of another bug.
    """
    failing = [each.trace for each in report.comparisons if each.new.reproduced]
    is_of_others = bool(failing) and all(name.startswith("result of job") for name in failing)
    return report.verdict == "fixed" or is_of_others


def sort_leftovers(client: Client, bug: Bug, fixed: Target, site: FarmReplays) -> str:
    """Replays a fixed bug's other failures on the fixed build, and separates those that still fail.

    Such failures were never that bug. Minimized ones become a new bug, and the others are submitted
    to be minimized. Returns sentences that say what was done, or "" if none still fails.
    """
    failures = client.bug(bug.bug).failures
    roads = {each.shape: each.job for each in failures if each.shape not in (None, bug.shape)}
    results = {job: client.status(job).result or "" for job in roads.values()}
    duplicates = (client.status(each.job) for each in failures if each.state == "duplicate")
    traces = {job.job: job.trace or "" for job in duplicates}
    told = []
    if jobs := site.still_failing(results, fixed, _REPLAYS_OF_A_ROAD):
        made = client.split(bug.bug, jobs, f"leftovers {jobs[0]}", with_roads=True)
        told.append(f"Still failing, and now bug {made.bug}: {counted(len(jobs), 'road')}.")
    if jobs := site.still_failing(traces, fixed, _REPLAYS_OF_A_DUPLICATE):
        for job in jobs:
            client.submit(client.fetch(traces[job]), f"leftover {job}")
        told.append(f"Still failing, and now being minimized: {counted(len(jobs), 'duplicate')}.")
    return " ".join(told)
