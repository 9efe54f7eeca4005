"""The record of a job, as the farm stores it and as clients see it."""

import hashlib
from collections.abc import Collection, Mapping
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, field
from msgspec.structs import force_setattr, replace

from winnow.diagnosis.record import Diagnosis
from winnow.farm.model.blame import Accusers
from winnow.farm.model.teams import DEFAULT_TEAM, Priority, within
from winnow.minimize.entries import SearchProgress
from winnow.trace.errors import BadInputError
from winnow.trace.events import Summary
from winnow.trace.outcome import OutcomeTally, Reason, Verdict, verdict_of
from winnow.trace.targets.build import Build
from winnow.trace.targets.target import AT_ONCE, Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation
from winnow.trace.words import counted

Kind = Literal["minimize", "campaign", "replay", "night"]
State = Literal["queued", "running", "done", "duplicate", "not-certified", "failed", "cancelled"]
# Why a search was let in: in its turn, as a possible new bug, or as a sample of a known one. See
# scheduling/backlog.py. "probing" is no search, but only a check of the job's first diagnosis.
Lane = Literal["ordinary", "front", "sample", "probing"]

OPEN_STATES = ("queued", "running")

# Workers are shared out among *groups* of jobs (scheduling/scheduler.py). A failure's group is
# that of its look-alikes, from `group_of`. Other jobs are in one of these.
CAMPAIGNS = "campaigns"  # all of them, whatever their targets
REPLAYS = "replays"  # the jobs that only replay, such as those that check a fix
SAMPLES = "samples"  # searches of known bugs, which must not crowd out those of new ones
NIGHTS = "nights"  # these need no workers: they start campaigns

# The reason of a campaign that was cancelled only because its night had ended.
NIGHT_IS_OVER = "its night has no more time for it"

# How the reason of an open job begins if other jobs would fare no better in its place.
HELD_UP = "the farm holds it up"
# So begins the reason of a job that has made no progress for a while, with no fault in sight.
WAITS_FOR = "it waits for"

# The `recorded_unix_s` of a trace whose date cannot be believed. It counts as older than any fix,
# so such a trace cannot reopen a bug by its date.
UNDATED = 0.0

_LET_IN: dict[Lane, str] = {
    "front": "it was moved to the front: no result explains it, so it may be a new bug",
    "sample": "it is searched as a sample: it looks like failures that were searched before",
    "probing": "it looks like failures that were searched before, which another machine checks",
}


class NotFoundError(BadInputError):
    pass


class CampaignPlan(Struct, frozen=True):
    """The controller and the network that a fuzzing job uses.

    It is saved once on the stores, so that every worker runs exactly the same build.
    """

    target: Target
    topology: Topology


class Campaign(Struct, frozen=True):
    """The settings of a fuzzing job: its controller and network, its seed, and how long a run may
    be.
    """

    plan: str  # the blob that holds its CampaignPlan
    seed: int
    events: int
    topology: str = ""  # in a night, the name of the plan's topology, such as "fat-tree:20"
    count: int = 0  # how many runs its request asked for; 0 in a night, and in earlier records


_LONGEST_DOUBT = 200
# A stall of a machine can make a sound controller fail, as by letting its lease run out. That is
# "suspected" of a failure whose trace says that it is in doubt, while no replay has failed. A pause
# is "blamed" once a search has tried the whole trace in vain, and all its replays were clean.
Freeze = Literal["", "suspected", "blamed"]


class JobVerdict(Struct, frozen=True):
    """What a campaign or a night that has ended says of its build."""

    name: Literal["passed", "failed", "unjudged"]
    exit_status: int
    headline: str = ""  # of a night: how much was judged, and what was found
    complaints: tuple[str, ...] = ()  # what speaks against a night, besides its bugs
    alarms: tuple[str, ...] = ()  # the bugs for which a night fails

    @classmethod
    def of(cls, verdict: Verdict) -> "JobVerdict":
        return cls(verdict.name, verdict.exit_status)


_Name = Annotated[str, Meta(max_length=200)]
LONGEST_UNTOLD, MOST_UNTOLD = 300, 100


class NightTerms(Struct, frozen=True):
    """What a night's verdict rests on besides its own runs."""

    fail_on: Literal["any", "new"] = "any"
    # The topologies that the user chose, each of which must have judged runs.
    asked: Annotated[tuple[_Name, ...], Meta(max_length=32)] = ()
    # The known bugs that its request says the build has, and those for which replays could not
    # tell, with why not.
    present: Annotated[tuple[_Name, ...], Meta(max_length=5000)] = ()
    untold: Annotated[
        dict[_Name, Annotated[str, Meta(max_length=LONGEST_UNTOLD)]], Meta(max_length=MOST_UNTOLD)
    ] = {}
    in_doubt: Annotated[tuple[_Name, ...], Meta(max_length=5000)] = ()  # those beyond that limit
    baseline: _Name = ""  # the ended night against which bugs are new, if the user has named one
    commit: _Name = ""  # of the folder that the build came from, whatever its label is

    def with_doubts(self, untold: Mapping[str, str], but_for: Collection[str] = ()) -> "NightTerms":
        """Adds some doubts and drops others. Those that do not fit lose their reasons."""
        doubts = dict.fromkeys(self.in_doubt, "") | self.untold | dict(untold)
        doubts = {bug: why for bug, why in doubts.items() if bug not in but_for}
        reasons = [(bug, why[:LONGEST_UNTOLD]) for bug, why in doubts.items() if why][:MOST_UNTOLD]
        in_doubt = sorted(doubts.keys() - dict(reasons))
        return replace(self, untold=dict(reasons), in_doubt=tuple(in_doubt))


class Baseline(Struct, frozen=True):
    """The bugs that are not new to a night, as they were listed at a time (nights/baseline.py)."""

    unix_s: float
    bugs: tuple[str, ...]


# A bisection, and the checks that are asked for after a night's end, last for no longer than this.
CHECK_WITHIN_S = 1200.0


class Checks(Struct, frozen=True):
    """How far a night is with its replays of known bugs and its bisections (nights/checks.py)."""

    build: str  # the blob of its Target
    until_unix_s: float  # when this phase ends at the latest
    # The verdict waits for them at first. Once it is given, only bisections may still go on.
    phase: Literal["awaited", "bisecting", "over"] = "awaited"
    is_repeated: bool = False  # they were asked for again, after the night's end
    was_fixed: dict[str, bool] = {}  # for each bug that was to be replayed at that request
    covered: tuple[str, ...] = ()  # the `DueReplay.needs` that have been answered since
    bisected: tuple[str, ...] = ()


Span = tuple[float, float]  # from one time of the farm's clock to another


class LostRun(Struct, frozen=True, array_like=True):
    """A run of a night's shift that may have failed just as its worker was lost."""

    topology: str
    seed: int  # of its shift
    number: int  # in that shift
    seconds: float  # for which it may have gone on
    has_followers: bool = False  # further runs of its shift may have begun in that time, unreported


class LeaseAccount(Struct, frozen=True, omit_defaults=True):
    """What the workers that a night leases at one coordinator have done, or a sum of that."""

    outcomes: OutcomeTally = field(default_factory=OutcomeTally)
    spent_s: float = 0.0  # on fuzzing
    judged_s: float = 0.0  # the part of that which went to runs that were judged
    blame: Accusers | None = None  # who has reported the runs that blame the build
    spans: tuple[Span, ...] = ()  # in which some worker did work that it has reported
    stalls: tuple[Span, ...] = ()  # in which the coordinator stood still
    setbacks: dict[str, int] = {}  # how many shifts have failed, for the commonest reasons
    faults: tuple[str, ...] = ()  # a few traces that show the build at fault
    shifts: int = 0  # that are under way
    is_closed: bool = False  # it has no shift, and will say so before it begins another
    is_lost: bool = False  # it was closed because its coordinator had gone
    clean_on: dict[str, int] = {}  # the clean runs of its busiest machines, by `tag_of` each
    owed: tuple[LostRun, ...] = ()  # the lost runs that have yet to be made again
    taken_over: tuple[LostRun, ...] = ()  # those that another account owes, and this has made
    report: int = 0  # the number of the entry in the night's log that it is from
    interrupted: int = 0  # of its lost runs: those that were cut off only by their coordinator
    stranded: tuple[str, ...] = ()  # of its unsaved traces: those whose workers it has lost


class Night(Struct, frozen=True, kw_only=True):
    """The settings and the progress of an overnight job, which keeps the workers fuzzing
    for hours.
    """

    plans: dict[str, str]  # a CampaignPlan's blob, by the name of its topology; the main one first
    seed: int
    events: int  # of one run, at most
    most_campaigns: int | None = None
    fuzz_until_unix_s: float
    until_unix_s: float
    kinds: tuple[str, ...] = ()  # the faults that the target allows
    states: tuple[str, ...] = ()  # the names of the states that the target declares
    book: str  # the blob of all that the night has counted and learned (night/book.py)
    earlier_book: str | None = None  # the one before, which workers may still be fetching
    booked_up_to: int = 0  # `book` counts every job that had ended by this ledger version
    workers: int = 0  # how many the night had for itself when this was last saved
    # Totals that are copied from `book`, so that a status needs no download.
    runs: int = 0
    faults: int = 0
    situations: int = 0
    failures: int = 0  # its failing traces
    faulty_runs: int = 0  # in which the build did not start or finish; they are not among `runs`
    tried_runs: int = 0  # by its verdict: all that were begun, whatever became of them
    terms: NightTerms = NightTerms()
    checks: Checks | None = None  # if its request asked for them
    baseline: Baseline | None = None  # an earlier release stored none
    bugs: tuple[str, ...] | None = None  # those that its build had, by its latest verdict
    # The open bugs of its project that no replay had decided at its end, or its last request.
    undecided: tuple[str, ...] = ()
    awaits_sorting: bool = False  # a late failure is being searched, and it is then judged anew
    judged_failures: int = 0  # how many failing traces it had when it got its verdict
    announced: str = ""  # the name of the verdict that the webhook has accepted
    posted: tuple[str, ...] = ()  # the names of all that it may have been sent, in their order
    # Those below are of a night that is limited only by time, and so has a log of its own.
    turns: tuple[str, ...] = ()  # the topologies of the next shifts, round and round
    is_futile: bool = False  # no run gets as far as its first input
    leases: dict[str, LeaseAccount] = {}  # by the coordinator's session
    reports_read: int = 0  # `leases` has the reports in so many entries of its log
    shifts_booked: int = 0  # and `book` has the shifts in so many
    has_packs: bool = False
    late_packs: int = 0  # rises with each that is handed in after its end
    packed: int = 0  # the failures that came in packs, and have been counted
    unsaved: tuple[str, ...] = ()  # the failing traces that `leases` name, and that have not come

    @property
    def is_timed(self) -> bool:
        """Whether it leases workers for shifts. Otherwise each of its runs is a campaign's job."""
        return self.most_campaigns is None

    @property
    def topologies_in_turn(self) -> tuple[str, ...]:
        return self.turns or tuple(self.plans)

    def is_fuzzing(self, now_unix_s: float) -> bool:
        return now_unix_s < self.fuzz_until_unix_s and not self.is_futile


class Replaying(Struct, frozen=True):
    """How often a job of the kind `replay` replays its trace, and on which build."""

    times: int
    build: str | None = None  # the blob of a Target, in place of the one that the trace carries
    real_time: bool = True  # or else idle time is skipped
    others: tuple[str, ...] = ()  # further traces, which share `times` equally with the job's own
    keeps_evidence: bool = False  # in the log of each replay that fails


class Job(Struct, frozen=True, kw_only=True):
    """One piece of work on the farm: to minimize a trace, to fuzz, to replay, or to lead hours of
    fuzzing.

    Every change to the record gives it a higher `version`.
    """

    job: str
    kind: Kind
    state: State = "queued"
    version: int = 1
    reason: str = ""  # why it ended as it did; while it is open, why it cannot go on
    target: str
    build: Build | None = None
    recorded_unix_s: float | None = None  # when the trace that it minimizes was recorded
    group: str  # the jobs of one group split one share of the workers
    invariant: str | None = None
    symptom: str = ""  # the violation, in a sentence
    trace: str | None = None  # that it minimizes; or, for a campaign, that it found
    original_inputs: int | None = None
    inputs: int | None = None  # of the best result yet
    orderings: int | None = None
    repeat: int = 1  # for how many rounds that result is played at most
    result: str | None = None
    shape: str | None = None  # the inputs of that result in words: "master killed, link A down"
    diagnosis: Diagnosis | None = None  # of that result
    pattern: str | None = None  # a digest of that diagnosis, by which results are sorted into bugs
    form: str | None = None  # what earlier releases had in place of the pattern
    mistake: str | None = None  # that diagnosis, as a sentence
    doubt: str | None = None  # why that result may show another bug than its trace, if it may
    rules_out: Diagnosis | None = None  # of a second search: the mistake that the first slipped to
    needed_kinds: tuple[str, ...] = ()  # the kind of each input of that result
    first_guess: Diagnosis | None = None  # the diagnosis of the trace that it minimizes
    explanation: str | None = None  # the blob that its page is drawn from
    uncertified: str | None = None  # the best trace of a job that is not certified; never a result
    lead: SearchProgress | None = None  # its smallest failing replay yet, which is not certified
    replays: int = 0
    worker_s: float = 0.0
    campaign: Campaign | None = None
    replaying: Replaying | None = None
    found_job: str | None = None  # the minimization of what a campaign found
    night: Night | None = None
    part_of: str | None = None  # the night that this campaign or failure belongs to
    clean_runs: int = 0  # of a night's campaign that makes many runs
    lesson: str | None = None  # the blob of what a campaign learned, until its night has read it
    may_be_duplicate: bool = False  # whether it may end without a search, if its bug is known
    duplicate_of: str | None = None  # the job whose result explains it
    # Of a failure that came in a pack: its class's id, and whether it is one of so many samples
    # that it is listed only if its result is news. See packs/counts.py.
    unpacked_from: str = ""
    is_spot_check: bool = False
    is_for_a_match: bool = False  # two bugs explain it, and its search gets only a few replays
    submitted_by: str
    submitted_unix_s: float
    started_unix_s: float | None = None
    ended_unix_s: float | None = None
    lane: Lane = "ordinary"  # in which a coordinator last took it
    set_aside: str = ""  # why its search was interrupted to let others by, if it ever was
    owner: str | None = None  # the coordinator that is at work on it
    tenure: int = 0  # how many times a coordinator has taken it
    # Of a campaign's runs: those that had no verdict, and those lost with a worker or coordinator.
    unjudged_runs: int = 0
    lost_reports: int = 0
    unheard_run: str = ""  # what went wrong in a run whose worker may have been given up by then
    # It is not certified: it came back while idle time was skipped, and never in real time.
    is_by_skipping: bool = False
    guessed_by: str = ""  # the machine that made `first_guess`, until another has confirmed that
    recording_doubt: str = ""  # how steering or its machine may have caused the recorded failure
    was_frozen: bool = False  # that machine even stood still
    other_violations: str = ""  # as in `Finished`, at the end of its search
    has_turned_away: bool = False  # the farm did not take a trace that this campaign found
    turned_away: tuple[str, ...] = ()  # the latest of the traces that a coordinator did not take
    outcomes: OutcomeTally | None = None  # of a campaign's runs, as its workers reported them
    judged_s: float = 0.0  # the part of `worker_s` that went to runs which were judged
    verdict: JobVerdict | None = None  # of a campaign or a night, once it has ended
    cores: int = 1  # that its target asks for, for each run
    blame: Accusers | None = None  # who has reported the runs in `outcomes` that blame the build
    team: str = DEFAULT_TEAM
    priority: Priority = "normal"
    is_of_a_counted_run: bool = False  # it minimizes a trace that had been left unexamined
    # Of a failure or a night: the replicas began as an older build, and were upgraded to `build`.
    is_of_an_upgrade: bool = False

    def __post_init__(self) -> None:
        # No coordinator gave a verdict to a campaign that was cancelled, or of an earlier release.
        if self.campaign and self.verdict is None and not self.is_open:
            reason = Reason.INVARIANTS_HELD if self.state == "done" else Reason.UNEXPLAINED
            verdict = verdict_of(Reason.VIOLATION if self.invariant else reason)
            force_setattr(self, "verdict", JobVerdict.of(verdict))

    @property
    def project(self) -> str:
        """Tells this job's controller from all others, though two teams may use one name."""
        return within(self.team, self.target)

    @property
    def is_open(self) -> bool:
        return self.state in OPEN_STATES

    @property
    def checks(self) -> Checks | None:
        return self.night.checks if self.night else None

    @property
    def is_settled(self) -> bool:
        """Whether it has ended, and is no night that is about to be judged anew."""
        return not (self.is_open or (self.checks and self.checks.phase == "awaited"))

    @property
    def is_active(self) -> bool:
        """Whether the job has not ended and can use workers now.

        It cannot while it waits for a file that no store has, or pauses after losing many workers.
        """
        return self.is_open and (not self.reason or self.reason.startswith((HELD_UP, WAITS_FOR)))

    @property
    def freeze(self) -> Freeze:
        has_failed_again = self.lead or self.result or self.other_violations == "some"
        # A record with no trace stands for packed failures, whether or not a result explains them.
        is_explained = self.state == "duplicate" and self.trace
        if not self.recording_doubt or has_failed_again or is_explained:
            return ""
        # To blame a mere shortage of CPU would excuse every rare bug on a loaded farm.
        is_refuted = self.state == "not-certified" and self.other_violations == "none"
        return "blamed" if is_refuted and self.was_frozen else "suspected"

    @property
    def traits(self) -> frozenset[str]:
        """The circumstances in which this job's trace failed, such as a takeover or a lost write.

        They come from the diagnosis that was made before minimizing, so many are mere chance.
        """
        return self.first_guess.traits if self.first_guess else frozenset()

    @property
    def is_second_search(self) -> bool:
        """Whether another job, or a count of packed failures, stands for this job's run."""
        return self.rules_out is not None or self.is_of_a_counted_run

    @property
    def needs_no_search(self) -> bool:
        """Whether this failure may end without being minimized, if similar ones have been."""
        return self.may_be_duplicate and self.first_guess is not None and self.result is None

    @property
    def is_a_match(self) -> bool:
        """Whether replays have shown that it is of the bug of `duplicate_of` (bugs/matching.py).

        It then has the `diagnosis` and the `needed_kinds` of those replays, and no result.
        """
        return self.state == "duplicate" and self.diagnosis is not None

    @property
    def was_searched(self) -> bool:
        """Whether a coordinator has ever taken this job for more than a check of its diagnosis."""
        return self.tenure > 0 and (self.lane != "probing" or self.replays > 0)

    @property
    def may_be_rejoined(self) -> bool:
        """Whether this night keeps its key. One that no worker has tried gives it up."""
        night = self.night
        if self.is_open or night is None:
            return self.is_open
        has_tried = night.tried_runs and self.state != "cancelled"
        return bool(night.runs or night.faulty_runs or has_tried)

    def part(self, **fields: Any) -> "Job":
        """A record with these fields for a part of this night, with its team and its build."""
        inherited = ("target", "build", "team", "priority", "cores", "submitted_unix_s")
        usual = {name: getattr(self, name) for name in inherited}
        usual.update(part_of=self.job, submitted_by=f"night {self.job}")
        usual.update(is_of_an_upgrade=self.is_of_an_upgrade)
        return Job(**usual | fields)

    def with_night(self, **changes: Any) -> "Job":
        assert self.night is not None
        return replace(self, night=replace(self.night, **changes))

    def with_checks(self, **changes: Any) -> "Job":
        return self.with_night(checks=replace(self.checks, **changes)) if self.checks else self

    def cancelled(self, by: str, now_unix_s: float, found: "Job | None" = None) -> "Job":
        """This job's record once a user has ended it. One that has ended stays as it is.

        `found` is the job that a campaign's `found_job` names.
        """
        if not self.is_open:
            return self
        reason = f"cancelled by {by}"
        ended = replace(self, state="cancelled", reason=reason, owner=None, ended_unix_s=now_unix_s)
        if found:
            ended = replace(ended, found_job=None).with_failure(found)
        return replace(ended, reason=reason)

    def left_out(self, like: str | None, now_unix_s: float) -> "Job":
        """The record of this waiting failure once it has been ended without being minimized.

        `like` is the job whose result shows the same mistake. If there is none, the job ends as
        `not-certified`.
        """
        if (
            not self.is_open
            or self.owner is not None
            or not self.needs_no_search
            or self.guessed_by
        ):
            return self
        what = f"its search was given up after {counted(self.replays, 'replay')}"
        why = f"its first diagnosis is like that of job {like}"
        reason = (
            f"{what if self.replays else 'it was never examined'}, because "
            f"{why if like else 'several failures like it were searched in vain'} "
            f"(`winnow submit {(self.trace or '')[:12]}` minimizes it all the same)"
        )
        state: State = "duplicate" if like else "not-certified"
        return replace(self, state=state, reason=reason, duplicate_of=like, ended_unix_s=now_unix_s)

    def with_failure(self, found: "Job") -> "Job":
        """The record of this campaign, once a worker has handed in the failure `found`. An open one
        only notes it, so that no ending can overlook it. A night looks after its own jobs.
        """
        has_failed = self.found_job and self.verdict and self.verdict.name == "failed"
        if self.campaign is None or self.part_of or has_failed:
            return self
        if self.found_job and found.freeze:
            return self
        if self.is_open:
            return replace(self, found_job=found.job)
        reason = Reason.UNCONFIRMED if found.freeze else Reason.VIOLATION
        what = "was confirmed" if self.found_job else "came in"
        return replace(
            self,
            reason=f"{found.invariant} was violated in a run whose failure {what} after the end",
            trace=found.trace,
            invariant=found.invariant,
            found_job=found.job,
            verdict=JobVerdict.of(verdict_of(reason)),
        )

    def with_unheard_run(self, complaint: str) -> "Job":
        """The record of this campaign or night, once a worker has told of such a run."""
        if self.night or (self.campaign and self.is_open):
            return replace(self, unheard_run=self.unheard_run or complaint)
        if not (complaint and self.lost_reports and self.verdict and self.verdict.name == "passed"):
            return self
        reason, verdict = f"no verdict: {complaint}", JobVerdict.of(verdict_of(Reason.UNEXPLAINED))
        return replace(self, unheard_run=complaint, reason=reason, verdict=verdict)

    def standing(self) -> str:
        """A sentence for the user on why this job is waiting, or why it went before others.

        It is empty if there is nothing to tell.
        """
        if not self.is_open or self.kind != "minimize":
            return ""
        if self.owner is not None:
            return _LET_IN.get(self.lane, "")
        if self.set_aside:
            return f"it has been set aside: {self.set_aside}"
        if self.needs_no_search:
            return "it waits for a worker, or for the results of failures that look like it"
        return "it waits for a place among the active jobs"

    def describe_lead(self) -> str:
        """Describes for the user the smallest failing trace that the job has found but not yet
        certified.

        It is empty if there is none, or if the job has ended.
        """
        if self.lead is None or not self.is_open:
            return ""
        lead, rate = self.lead, self.lead.lead_rate
        return (
            f"its best candidate, which is not certified, has "
            f"{counted(lead.lead_inputs, 'input')} and "
            f"{counted(lead.lead_orderings or 0, 'ordering')}, and came back in {rate.hits} of "
            f"{counted(rate.replays, 'replay')}"
        )

    def file(self) -> str:
        """The id of the file that `winnow fetch` gives for this job.

        That is its best minimized trace so far or, for a fuzzing job, the failing trace that it
        found.
        """
        blob = self.trace if self.kind == "campaign" else self.result
        if self.state == "duplicate":
            raise NotFoundError(f"job {self.job} has no result: {self.reason}")
        if blob is None:
            why = "yet" if self.is_open else f"({self.state}: {self.reason})"
            raise NotFoundError(f"job {self.job} has no result {why}")
        return blob


class Receipt(Struct, frozen=True):
    """The farm's answer once it has saved a trace: the trace's id, and its job's if it has one."""

    trace: str
    job: str | None


def job_id_for(key: str, run: int = 0) -> str:
    """Makes a job's id from its request's key, so that a repeated request finds the same job."""
    return _short_hash(key, str(run))


def finding_id_for(trace: str) -> str:
    """The id of the job that minimizes a failing trace which a worker has found."""
    return job_id_for(f"found\n{trace}")  # no client's key holds a line break


def night_id_for(key: str, attempt: int = 0) -> str:
    """The same for a night, whose key may be tried again if the night came to nothing."""
    return job_id_for(f"night\n{key}", attempt)  # no client's key holds a line break


def group_of(target_name: str, violation: Violation) -> str:
    """An id that is the same for failures that look alike, whichever switches they happened on."""
    witness = violation.witnesses[0]
    # The `place` of a crash is its error message, and that of a user's own invariant is its
    # complaint, each with any numbers left out.
    has_words = violation.invariant in AT_ONCE or witness.kind in ("custom", "command")
    error = witness.place if has_words else ""
    return _short_hash(target_name, violation.invariant, witness.kind, error)


def group_within(team: str, group: str) -> str:
    """Keeps the look-alikes of two teams apart, though their targets may have one name."""
    return group if team == DEFAULT_TEAM else _short_hash(team, group)


def _short_hash(*parts: str) -> str:
    return hashlib.sha256(ascii(parts).encode()).hexdigest()[:20]


def doubt_about(summary: Summary) -> str:
    """How steering or its machine may have caused a trace's failure, if replays can settle that.

    They cannot for a violation before the first input, which any overload puts in doubt.
    """
    has_inputs = summary.violation and summary.violation.after_input is not None
    can_be_settled = has_inputs or summary.frozen_s or summary.outcome.may_be_due_to_steering
    return summary.doubt[:_LONGEST_DOUBT] if can_be_settled else ""
