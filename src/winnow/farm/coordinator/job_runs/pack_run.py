"""Has a second machine check each pack of a night before its failures are counted. No I/O."""

from collections import Counter

from winnow.farm.coordinator.audits import Unchecked
from winnow.farm.coordinator.census import Census
from winnow.farm.coordinator.job_runs.guess_run import MOST_FAILED_TRIES, CheckingRun
from winnow.farm.jobs import SAMPLES, Job
from winnow.farm.messages import Audit, Audited, Failed, Outcome, Place, Task


class PackRun(CheckingRun):
    """It belongs to no job in the ledger. The night's counts say which packs are unchecked."""

    def __init__(self, night: Job, census: Census, name: str) -> None:
        super().__init__(night.part(job=name, kind="replay", group=SAMPLES, lane="probing"), census)
        assert night.night is not None
        self.verdicts: dict[str, bool | None] = {}  # by pack: whether it is what its head says
        self._plans = dict(enumerate(night.night.plans.values()))
        self._failed_tries: Counter[str] = Counter()

    @property
    def is_over(self) -> bool:
        return self.failure is not None

    def check(self, pack: str, machine: str) -> None:
        """Has the pack checked by another machine than the one that made it, if it is new."""
        if pack not in self.verdicts:
            self.verdicts[pack] = None
            audit = Audit(self._plans[0], pack, logs=self._plans, is_pack=True)
            self._audits.add((self.job, None), audit, Place(machine, machine))

    def finish(self, task: Task, outcome: Outcome, began_s: float, now_s: float) -> None:
        assert isinstance(task.work, Audit)
        if isinstance(outcome, Failed) and outcome.blame == "task":
            self._failed_tries[task.work.file] += 1
            if self._failed_tries[task.work.file] >= MOST_FAILED_TRIES:
                outcome = Audited(f"it cannot be checked: {outcome.reason}")
            else:  # one pack that kills its checks must not hold up those of the others
                outcome = Failed(outcome.reason, "worker")
        super().finish(task, outcome, began_s, now_s)

    def _take_audit(self, checked: Unchecked, verdict: Audited) -> None:
        self.verdicts[checked.audit.file] = not verdict.objection
        self._failed_tries.pop(checked.audit.file, None)
