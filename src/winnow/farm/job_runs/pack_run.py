"""Has another machine than its finder check each packed trace before it is counted. No I/O.

Say that a pack has traces of the machines A, B and C. It goes to any machine but A. If that is B,
a further task checks B's own traces. If a check of several machines' traces fails, each machine's
are checked apart, so that a faulty one spoils only its own and no other is blamed.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from winnow.farm.job_runs.audits import Unchecked
from winnow.farm.job_runs.guess_run import MOST_FAILED_TRIES, CheckingRun
from winnow.farm.messages import Audit, Audited, Failed, Outcome, Place, Task
from winnow.farm.model.jobs import SAMPLES, Job
from winnow.farm.model.pools import voice_of
from winnow.farm.scheduling.census import Census


@dataclass
class _PackChecks:
    finders: Sequence[str]  # the machine of each trace
    open_checks: int = 0
    failed_tries: Counter[tuple[int, ...]] = field(default_factory=Counter)
    rejected: list[int] = field(default_factory=list)


class PackRun(CheckingRun):
    """It belongs to no job in the ledger. The night's counts say which packs are unchecked."""

    def __init__(self, night: Job, census: Census, name: str) -> None:
        super().__init__(night.part(job=name, kind="replay", group=SAMPLES, lane="probing"), census)
        assert night.night is not None
        self._packs: dict[str, _PackChecks] = {}
        self._plans = dict(enumerate(night.night.plans.values()))
        self._to_split: Audit | None = None

    @property
    def is_over(self) -> bool:
        return self.failure is not None

    def rejected_in(self, pack: str, finders: Sequence[str]) -> list[int] | None:
        """The places of the pack's traces that are not what its head says.

        It is None until all have been checked. The first call begins that.
        """
        if pack not in self._packs:
            self._packs[pack] = _PackChecks(finders)
            self._check(pack, range(len(finders)))
        checks = self._packs[pack]
        return None if checks.open_checks else sorted(checks.rejected)

    def forget(self, pack: str) -> None:
        self._packs.pop(pack, None)

    def _check(self, pack: str, places: Sequence[int]) -> None:
        checks = self._packs[pack]
        checks.open_checks += 1
        audit = Audit(self._plans[0], pack, logs=self._plans, in_pack=tuple(places))
        machine = checks.finders[places[0]]
        self._audits.add((self.job, None), audit, Place(machine, machine))

    def finish(self, task: Task, outcome: Outcome, began_s: float, now_s: float) -> None:
        assert isinstance(task.work, Audit)
        checks, places = self._packs[task.work.file], task.work.in_pack
        if isinstance(outcome, Failed) and outcome.blame == "task":
            checks.failed_tries[places] += 1
            if checks.failed_tries[places] >= MOST_FAILED_TRIES:
                outcome = Audited(f"it cannot be checked: {outcome.reason}")
            else:  # one pack that kills its checks must not hold up those of the others
                outcome = Failed(outcome.reason, "worker")
        is_mixed = len({checks.finders[at] for at in places}) > 1
        if is_mixed and isinstance(outcome, Audited) and outcome.objection:
            outcome, self._to_split = Audited(), task.work
        super().finish(task, outcome, began_s, now_s)

    def _take_audit(self, checked: Unchecked, verdict: Audited) -> None:
        assert checked.auditor is not None
        audit, checks = checked.audit, self._packs[checked.audit.file]
        checks.open_checks -= 1
        again: dict[str, list[int]] = defaultdict(list)
        for at in audit.in_pack:
            if verdict.objection:
                checks.rejected.append(at)
            elif audit is self._to_split:
                again[checks.finders[at]].append(at)
            elif voice_of(checks.finders[at]) == checked.auditor.voice != checked.maker.voice:
                again[checked.auditor.voice].append(at)
        for places in again.values():
            self._check(audit.file, places)
