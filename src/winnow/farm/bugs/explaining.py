"""Says which minimized traces (results) may show the same bug as a failure that is not minimized.
No I/O.

Every failing trace carries a first guess at the controller's mistake (`diagnosis/diagnose.py`).
That guess names all that was going on when the harm began, and most of it is chance. A minimal
trace shows which part of it the bug needed:

    job 1, first guess     a route into a dead link; a takeover, a lost write, a switch's reboot
    job 1, its result      a route into a dead link; a takeover
    job 2, first guess     a route into a dead link; a takeover, a lost report       explained
    job 3, first guess     a route into a dead link; a lost write                    not explained

So a result explains a later failure if the two first guesses agree on what went wrong, and the
later one has every circumstance (*trait*) that the result needed. A result explains only failures
of its own build. Each new build therefore gets fresh results, and a fixed bug can hide no other.

A failure that has matched a result (matching.py) shows the same of its own first guess, for a small
part of the cost. It counts as one more witness, and names that result.
"""

from collections import defaultdict
from operator import countOf
from typing import NamedTuple

from winnow.farm.model.jobs import Job

Traits = frozenset[str]


class LookAlikes(NamedTuple):
    """The key that similar failures share.

    They are failures of one build whose diagnoses before minimizing agree on what went wrong.
    """

    target: str
    build: str
    signature: str


def look_alikes_of(job: Job) -> LookAlikes:
    """The key that this job's failure shares with similar failures of the same build.

    It comes from the diagnosis that the trace got before minimizing. A trace from an earlier
    version of Winnow has none, so its kind of violation is used.
    """
    signature = job.first_guess.signature if job.first_guess else job.group
    return LookAlikes(job.project, job.build.digest if job.build else "", signature)


class Explanations:
    def __init__(self) -> None:
        # For the traits that each witness has confirmed: the job with the result, by that witness.
        self._jobs: dict[LookAlikes, dict[Traits, dict[str, str]]] = defaultdict(dict)
        self._with_a_stack: set[str] = set()  # those of crashes whose first guesses say where

    def take_job(self, job: Job) -> bool:
        """Remembers the job's minimized trace, if it can account for similar failures. True if it
        can.

        It cannot if minimizing may have drifted to another bug, since it then says nothing about
        failures that look like the original trace. Nor can it if it needed only faults which were
        over before the harm began: every long trace has those, so it would account for other bugs'
        failures too.
        """
        if not (job.state == "done" or job.is_a_match) or job.first_guess is None or job.doubt:
            return False
        if job.diagnosis and job.diagnosis.earlier and not job.diagnosis.circumstances:
            return False
        needed = job.traits & (job.diagnosis or job.first_guess).traits
        if job.first_guess.stack:  # a crash is listed by its stack alone
            needed = Traits()
        result = (job.is_a_match and job.duplicate_of) or job.job
        witnesses = self._jobs[look_alikes_of(job)].setdefault(needed, {})
        if countOf(witnesses.values(), result) < 2:  # further matches would tell nothing
            witnesses[job.job] = result
        if job.first_guess.stack:
            self._with_a_stack.add(result)
        return True

    def of(self, look_alikes: LookAlikes, traits: Traits) -> list[str]:
        """The ids of the jobs whose minimized traces seem to show the same bug as a new failure.

        `traits` are the circumstances of the new failure, such as a takeover or a lost write. A job
        matches if its own failure was similar, and these include all that its minimized trace
        needed. It is there again if such a failure has matched it.
        """
        known = self._jobs.get(look_alikes, {})
        return [job for needed, jobs in known.items() if needed <= traits for job in jobs.values()]

    def are_enough(self, jobs: list[str]) -> bool:
        """Whether a failure that these jobs' results explain may be counted under their bug.

        A diagnosis made before minimizing may fit several bugs, so it takes two results, or one
        that has the same stack.
        """
        return len(jobs) > 1 or not self._with_a_stack.isdisjoint(jobs)

    def could_confirm(self, look_alikes: LookAlikes, traits: Traits) -> bool:
        """Whether minimizing this failure could show that an unusual earlier result is a separate
        bug.

        `traits` are the failure's circumstances, such as a takeover or a lost write. The answer is
        yes if they include a set that just one minimized trace has needed, and also a smaller part
        of that set which was enough for another. The larger set may hold a needless input, and a
        second result that needs it all would show that it does not.
        """
        known = {it: jobs for it, jobs in self._jobs.get(look_alikes, {}).items() if it <= traits}
        return any(len(known[more]) == 1 and less < more for more in known for less in known)
