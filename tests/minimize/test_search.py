"""The search against a stand-in with a planted answer, over hundreds of seeds."""

import random
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import combinations, pairwise

import pytest
from msgspec.structs import replace as replace_field

from tests.minimize.planted import ANOTHER, AT_START_UP, RECORDED, Bug, Run
from winnow.minimize.entries import Certificate, Ended, Lost, Rate, Reported, Sealed, Started
from winnow.minimize.outline import Outline
from winnow.minimize.passes import steadying
from winnow.minimize.search import Limits, Search
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.graph import END, Edge
from winnow.trace.scenarios.lines import Line, Selector
from winnow.trace.seeds import Seed
from winnow.trace.topologies.topology import HostStart

INPUTS = 200


def planted(seed: int, size: int = 4, races: int = 0, inputs: int = INPUTS) -> Bug:
    chance = random.Random(seed)
    cause = chance.sample(range(inputs), size)
    raced = tuple(frozenset([3 * number]) for number in cause[:races])
    return Bug(inputs, (frozenset(cause),), races=raced)


def result_of(run: Run) -> Certificate:
    best = run.until().ledger.best
    assert_promises_kept(run)
    assert best is not None, run.search.ledger.finished
    return best


def assert_promises_kept(run: Run) -> None:
    """Reads the log by itself, without the ledger whose rules it checks."""
    started: dict[int, Started] = {}
    running: set[int] = set()
    leads: set[str] = set()
    sealed: set[str] = set()
    batches: dict[str, list[str]] = {}
    sizes = []
    for entry in run.log:
        if isinstance(entry, Started):
            identity = entry.subsequence.identity()
            assert entry.number not in started
            assert identity not in sealed
            assert identity in leads or not entry.in_batch
            started[entry.number] = entry
            running.add(entry.number)
        elif isinstance(entry, Ended | Lost):
            running.remove(entry.number)
        if isinstance(entry, Ended):
            identity, outcome = entry.attempt.subsequence, entry.attempt.outcome
            if outcome == "reproduced":
                leads.add(identity)
            if started[entry.number].in_batch and outcome != "inconclusive":
                batches.setdefault(identity, []).append(outcome)
        elif isinstance(entry, Sealed):
            assert entry.subsequence not in sealed
            assert all(
                started[each].subsequence.identity() != entry.subsequence for each in running
            )
            sealed.add(entry.subsequence)
        elif isinstance(entry, Reported):
            certificate = entry.certificate
            batch = batches[certificate.subsequence.identity()]
            assert len(batch) == 5
            assert batch.count("reproduced") >= 3
            assert run.bug.true_rate(certificate.subsequence) > 0
            sizes.append((certificate.inputs, certificate.orderings))
    assert all(len(batch) <= 5 for batch in batches.values())
    for before, after in pairwise(sizes):
        assert after[0] <= before[0]
        assert after[1] <= before[1]


def surpluses(bugs: Iterator[Bug], **settings: float) -> Counter[int]:
    """How many inputs above the cause each search ended with."""
    counts: Counter[int] = Counter()
    for seed, bug in enumerate(bugs):
        best = result_of(Run(bug, seed, restart_chance=settings.get("restart_chance", 0.0)))
        counts[best.inputs - len(bug.causes[0])] += 1
    return counts


@pytest.mark.parametrize("slots", [1, 4, 15, 120])
@pytest.mark.parametrize("size", [0, 1, 3, 12])
def test_a_dependable_bug_shrinks_to_its_cause_on_any_number_of_slots(
    slots: int, size: int
) -> None:
    for seed in range(3):
        bug = planted(seed, size)
        best = result_of(Run(bug, seed, slots))
        assert set(best.subsequence.inputs) == bug.causes[0]
        assert best.orderings == 0


def flaky_result(rate: float, seed: int) -> Certificate | None:
    run = Run(replace(planted(seed), rate=rate), seed)
    return result_of(run) if run.until().ledger.best else None


@pytest.mark.parametrize(("rate", "exact"), [(0.9, 190), (0.7, 190), (0.5, 190)])
def test_a_flaky_bug_is_nearly_always_exact_and_its_rate_is_stated(rate: float, exact: int) -> None:
    """On 40 seeds, a search that had lost a fifth of its exact results still passed."""
    with ProcessPoolExecutor(4) as pool:
        results = [*filter(None, pool.map(partial(flaky_result, rate), range(200)))]
    assert sum(best.inputs == 4 for best in results) >= exact
    # At 50% a batch fails every other time, and the same inputs get no second go.
    assert len(results) >= (190 if rate == 0.5 else 200)
    hits, replays = (
        sum(getattr(best.rate, name) for best in results) for name in ("hits", "replays")
    )
    assert rate - 0.1 < hits / replays < rate + 0.1
    if rate < 0.9:
        assert sum(best.is_random for best in results) >= 0.7 * len(results)


def test_inconclusive_attempts_are_replaced_and_pin_nothing() -> None:
    bugs = (replace(planted(seed), inconclusive_rate=0.3) for seed in range(30))
    assert surpluses(bugs) == {0: 30}


def test_faults_that_mask_the_bug_do_not_stay_in_the_result() -> None:
    def masked(seed: int) -> Bug:
        bug = planted(seed)
        masks = frozenset(random.Random(-seed).sample(range(INPUTS - 1), 10))
        return replace(bug, masks=masks - bug.causes[0])

    assert surpluses(masked(seed) for seed in range(30)) == {0: 30}


def test_of_two_separate_causes_one_is_found_whole() -> None:
    for seed in range(30):
        bug = Bug(INPUTS, (planted(seed, 3).causes[0], planted(seed + 100, 4).causes[0]))
        assert frozenset(result_of(Run(bug, seed)).subsequence.inputs) in bug.causes


def test_a_restart_at_any_point_loses_no_verdict_and_changes_no_answer() -> None:
    bugs = (replace(planted(seed, races=1), inconclusive_rate=0.1) for seed in range(30))
    assert surpluses(bugs, restart_chance=0.02) == {0: 30}


def test_whoever_reads_the_log_makes_the_same_plan() -> None:
    for replays in range(0, 200, 20):
        run = Run(replace(planted(1, races=2), rate=0.8), seed=1)
        search = run.until(lambda search, least=replays: search.ledger.replays >= least)  # type: ignore[misc]
        successor = Run(run.bug, seed=2).search
        for entry in run.log:
            successor.record(entry)
        assert successor.plan(30) == search.plan(30)


def test_the_orderings_shrink_to_those_that_the_race_needs() -> None:
    bugs = [planted(seed, races=2) for seed in range(30)]
    results = [result_of(Run(bug, seed)) for seed, bug in enumerate(bugs)]
    rates = [bug.true_rate(best.subsequence) for bug, best in zip(bugs, results, strict=True)]
    assert rates.count(1.0) >= 29
    assert sum(best.orderings == 2 for best in results) >= 27


def test_an_input_that_only_makes_the_bug_dependable_is_kept() -> None:
    def helped(seed: int) -> Bug:
        bug = planted(seed, size=3)
        return replace(bug, helper=min(bug.causes[0]) ^ 2, chance_of_a_free_race=0.4)

    runs = [Run(helped(seed), seed) for seed in range(20)]
    rates = [run.bug.true_rate(result_of(run).subsequence) for run in runs]
    assert rates.count(1.0) >= 16
    assert max(run.search.ledger.replays for run in runs) < 1000


def test_a_flaky_bug_keeps_the_input_without_which_it_would_seldom_come() -> None:
    def helped(seed: int) -> Bug:
        bug = replace(planted(seed, size=3, inputs=60), rate=0.85, chance_of_a_free_race=0.3)
        return replace(bug, helper=min(bug.causes[0]) ^ 2)

    bugs = [helped(seed) for seed in range(12)]
    results = [result_of(Run(bug, seed)) for seed, bug in enumerate(bugs)]
    rates = [bug.true_rate(best.subsequence) for bug, best in zip(bugs, results, strict=True)]
    assert rates.count(0.85) >= 9


def test_noise_that_only_passes_time_is_traded_for_a_gap() -> None:
    for seed in range(15):
        bug = Bug(1000, (frozenset([100 + seed, 900]),), timer_s=3.0)
        best = result_of(Run(bug, seed))
        assert set(best.subsequence.inputs) == bug.causes[0]
        [gap] = best.subsequence.gaps
        assert 3.0 <= gap.seconds <= 6.0


def test_filler_is_traded_for_a_gap_though_it_took_longer_than_in_the_recording() -> None:
    for seed in range(15):
        bug = Bug(1000, (frozenset([100 + seed, 900]),), timer_s=4.5, slowness=1.6)
        assert set(result_of(Run(bug, seed, slots=4)).subsequence.inputs) == bug.causes[0]


def test_a_lead_that_ends_just_as_its_timer_is_due_is_given_time_at_the_end() -> None:
    bugs = [
        replace(planted(seed, size=2), last_timer_s=0.9, chance_of_a_free_race=0.3)
        for seed in range(20)
    ]
    results = [result_of(Run(bug, seed)) for seed, bug in enumerate(bugs)]
    rates = [bug.true_rate(best.subsequence) for bug, best in zip(bugs, results, strict=True)]
    assert rates.count(1.0) >= 16


def test_another_bug_is_kept_as_a_finding_and_never_followed() -> None:
    bug = replace(planted(1), another_bug=frozenset([min(planted(1).causes[0])]))
    run = Run(bug, seed=1)
    assert set(result_of(run).subsequence.inputs) == bug.causes[0]
    assert [each.violation for each in run.search.ledger.findings.values()] == [ANOTHER]


def test_another_bug_in_the_way_of_the_whole_trace_does_not_end_the_search() -> None:
    for seed in range(10):
        bug = planted(seed, size=5)
        clear = [
            number
            for number in range(2, INPUTS - 10, 4)
            if all(abs(number - needed) > 6 for needed in bug.causes[0])
        ]
        bug = replace(bug, derailers=frozenset(random.Random(seed).sample(clear, 6)))
        assert set(result_of(Run(bug, seed)).subsequence.inputs) == bug.causes[0]


@pytest.mark.parametrize("slots", [1, 15])
def test_a_trace_that_never_comes_back_ends_not_certified(slots: int) -> None:
    ledger = Run(replace(planted(1), rate=0.0), seed=1, slots=slots).until().ledger
    assert ledger.finished is not None
    assert not ledger.finished.certified
    assert "the whole trace missed 8 times" in ledger.finished.reason
    assert ledger.replays < 120


def test_a_starved_recording_that_never_comes_back_is_given_as_the_likely_reason() -> None:
    bug = replace(planted(1), rate=0.0, doubt="Winnow was frozen for 2.0 s")
    finished = Run(bug, seed=1).until().ledger.finished
    assert finished is not None
    assert bug.doubt in finished.reason


def test_a_controller_that_never_starts_gets_no_verdict() -> None:
    run = Run(replace(planted(1), starts=False), seed=1)
    finished = run.until().ledger.finished
    assert finished is not None
    assert finished.reason == "its replays are inconclusive: it did not start"
    assert not any(isinstance(entry, Sealed) for entry in run.log)


def test_a_bug_that_hardly_ever_comes_back_is_seldom_certified() -> None:
    runs = [Run(replace(planted(seed, 2, inputs=40), rate=0.15), seed) for seed in range(20)]
    assert sum(run.until().ledger.best is not None for run in runs) <= 5
    for run in runs:
        assert_promises_kept(run)


def test_a_hopeless_trace_is_given_up_long_before_its_budget_ends_and_says_so() -> None:
    runs = [Run(replace(planted(seed), rate=0.1), seed) for seed in range(20)]
    ledgers = [run.until().ledger for run in runs]
    assert not any(ledger.best for ledger in ledgers)
    assert max(ledger.replays for ledger in ledgers) < 400
    reasons = [ledger.finished.reason for ledger in ledgers if ledger.finished]
    assert all("too seldom" in each or "the whole trace missed" in each for each in reasons)


def test_a_miss_that_ends_before_an_earlier_hit_does_not_count_ahead_of_it() -> None:
    """Or every lead would look shaky for as long as its hits wait out their grace."""
    search, candidate = Run(planted(1), seed=1).search, Subsequence((3,))
    hit = Attempt("reproduced", candidate.identity(), violation=RECORDED)
    for number in range(3):
        search.record(Started(number, candidate))
    search.record(Ended(0, hit))
    search.record(Ended(2, Attempt("missed", candidate.identity())))
    search.plan(4)
    assert search.progress().lead_rate == Rate(1, 1)
    search.record(Ended(1, hit))
    search.plan(4)
    assert search.progress().lead_rate == Rate(2, 3)


def test_a_fault_is_kept_where_dozens_of_orderings_would_have_to_imitate_it() -> None:
    class Imitated(Bug):
        def true_rate(self, subsequence: Subsequence) -> float:
            has_all = len(self.ordering_ids(subsequence)) >= 2 * self.orderings_of_each_input
            return super().true_rate(subsequence) * (7 in subsequence.inputs or has_all)

    for seed in range(10):
        best = result_of(Run(Imitated(11, (frozenset([2, 10]),), orderings_of_each_input=20), seed))
        assert (best.subsequence.inputs, best.orderings) == ((2, 7, 10), 0)


def test_after_a_failed_batch_the_same_inputs_get_another_only_with_an_ordering_more() -> None:
    second_batches = 0
    for seed in range(30):
        run = Run(replace(planted(seed, 2, inputs=40), rate=0.55), seed)
        standings = run.until().ledger.standings
        batches = (each for each in run.log if isinstance(each, Started) and each.in_batch)
        for first, second in combinations(dict.fromkeys(each.subsequence for each in batches), 2):
            if first.inputs == second.inputs and standings[first].verdict == "flaky":
                second_batches += 1
                has_more = set(run.bug.ordering_ids(second)) - set(run.bug.ordering_ids(first))
                assert has_more or sum(gap.seconds for gap in second.gaps)
    assert second_batches >= 5


@pytest.mark.parametrize("by_luck", [0.0, 0.3])
def test_a_race_that_no_recorded_ordering_wins_gets_a_message_made_late(
    by_luck: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Also if, without that, not even the whole trace ever comes back."""
    classes = [Edge("late", END, seconds=number) for number in range(10)]
    monkeypatch.setattr(steadying, "late_edges", lambda histories: classes)
    for seed in range(10):
        bug = replace(planted(seed, 3, inputs=12), unrecorded_race=classes[seed])
        bug = replace(bug, chance_of_a_free_race=by_luck)
        best = result_of(Run(bug, seed))
        assert (best.inputs, bug.true_rate(best.subsequence)) == (3, 1.0)


def test_a_reboot_is_rewritten_only_to_a_fault_that_does_as_well() -> None:
    reboot = {4: Line("switch-down", switch=2, id="cause"), 5: Line("switch-up", switch=2)}
    for works, expected in (("link-down", "link-up"), ("channel-down", "channel-up"), ("", None)):
        bug = Bug(40, (frozenset(reboot),), lines=reboot, simpler_fault=works)
        rewrites = dict(result_of(Run(bug, seed=1)).subsequence.rewrites)
        assert [(line.do, line.id) for line in rewrites.values()] == (
            [(works, "cause"), (expected, None)] if works else []
        )


def test_a_dear_replay_is_not_stopped_and_asked_for_in_a_circle() -> None:
    for seed in range(4):
        bug = replace(planted(seed, 3, inputs=1000), inputs_in_a_burst=300, rate=0.6)
        run = Run(bug, seed, limits=Limits(replays=1500, topology=False))
        run.until()
        assert sum(isinstance(entry, Lost) for entry in run.log) < 100


def test_results_appear_along_the_way() -> None:
    run = Run(planted(1, size=12, races=2, inputs=1000), seed=1)
    result_of(run)
    sizes = [entry.certificate.inputs for entry in run.log if isinstance(entry, Reported)]
    assert sizes[0] > 12
    assert len(sizes) >= 3


@pytest.mark.parametrize("budget", [40, 80, 120])
def test_a_budget_is_kept_and_still_gives_a_result(budget: int) -> None:
    run = Run(planted(1, size=3, races=2), seed=1, limits=Limits(replays=budget))
    result_of(run)
    assert run.search.ledger.replays <= budget


def test_wrapping_up_certifies_the_lead_and_tries_nothing_new() -> None:
    run = Run(planted(1, size=6), seed=1)
    search = run.until(lambda search: search.progress().lead_inputs < 100)
    search.wrap_up("time is up")
    replays = search.ledger.replays
    assert result_of(run).inputs < 100
    assert search.ledger.replays <= replays + 18


def test_two_certified_leads_of_one_size_are_not_reported_in_turn_for_ever() -> None:
    bug = planted(1)
    search, chance = Run(bug, seed=1).search, random.Random(1)
    for switches in ((1, 2), (1, 2, 3)):
        candidate = Subsequence(tuple(sorted(bug.causes[0])), switches=switches)
        for in_batch in [False] * 8 + [True] * 5:
            number = search.ledger.next_number
            search.record(Started(number, candidate, in_batch))
            search.record(Ended(number, bug.attempt(candidate, chance)))
    search.wrap_up("time is up")
    for _ in range(10):
        for entry in search.plan(1).entries:
            search.record(entry)
    assert search.ledger.finished and search.ledger.best
    assert search.ledger.best.subsequence.switches == (1, 2)


def test_a_lead_that_mostly_hits_gets_its_batch_before_the_time_runs_out() -> None:
    """Though a smaller one has only just been found, and may use the time up and prove shaky."""
    had_no_batch = 0
    for seed in range(40):
        run = Run(replace(planted(seed, 3), rate=0.8), seed, slots=1)

        def mind_the_time(search: Search, run: Run = run) -> None:
            left_s = 300 - run.now_s
            if left_s <= search.time_to_wrap_up_s(1) or search.is_wrapping_up:
                search.wrap_up("its time ran out", left_s, 1)

        run.until(mind_the_time)
        had_no_batch += not any(isinstance(entry, Sealed) for entry in run.log)
    assert had_no_batch <= 1


def test_the_result_is_on_a_few_switches_and_so_were_the_last_replays() -> None:
    for seed in range(10):
        run = Run(planted(seed), seed, limits=Limits())
        assert result_of(run).subsequence.switches == (1, 2)
        started = [entry.subsequence for entry in run.log if isinstance(entry, Started)]
        assert sum(each.switches is not None for each in started) > 25


def test_a_bug_that_needs_its_whole_network_keeps_it() -> None:
    run = Run(replace(planted(1), switches=frozenset([1, 2, 17])), seed=1, limits=Limits())
    assert result_of(run).subsequence.switches is None


def test_a_small_network_that_fails_with_no_input_is_no_lead_and_is_not_tried_again() -> None:
    bug = replace(planted(1), least_sound_switches=10)
    run = Run(bug, seed=1, slots=1, limits=Limits())
    best = result_of(run).subsequence
    assert (frozenset(best.inputs), best.switches) == (bug.causes[0], None)
    assert (
        sum(isinstance(each, Started) and bool(each.subsequence.switches) for each in run.log) < 3
    )


def test_a_cause_on_one_object_is_found_sooner_than_one_that_is_not() -> None:
    def wait_s(objects: int) -> float:
        causes = [frozenset(range(2 * seed, 2000, 200)) for seed in range(4)]
        runs = [Run(Bug(2000, (cause,), objects=objects), seed=1) for cause in causes]
        assert all(result_of(run).inputs == 10 for run in runs)
        return sum(run.now_s for run in runs)

    assert wait_s(objects=100) < 0.6 * wait_s(objects=0)


def test_more_slots_shorten_the_wait() -> None:
    def wait_s(slots: int) -> float:
        runs = [Run(planted(seed, 6, races=2, inputs=1000), seed, slots) for seed in range(3)]
        for run in runs:
            run.until()
        return sum(run.now_s for run in runs)

    assert wait_s(100) < 0.7 * wait_s(15) < 0.3 * wait_s(2)


def test_a_network_that_fails_as_soon_as_its_hosts_start_elsewhere_is_no_lead() -> None:
    """As with a controller whose own configuration says where the hosts are."""
    search = Run(planted(1), seed=1).search
    candidate = Subsequence((3,), starts=(HostStart("h1", 2, 9),))
    search.record(Started(0, candidate))
    search.record(Ended(0, Attempt("reproduced", candidate.identity(), violation=AT_START_UP)))
    search.plan(1)
    assert search.progress().lead_inputs == INPUTS


def test_a_result_states_its_replays_in_real_time_apart_from_those_that_skipped() -> None:
    class Skipping(Run):
        def attempt(self, started: Started) -> Attempt:
            skipped_s = 0.0 if self.search.ledger.needs_real_time(started.in_batch) else 2.0
            return replace_field(super().attempt(started), skipped_s=skipped_s)

    best = result_of(Skipping(planted(1), seed=1))
    assert (best.rate, best.skipping_rate) == (Rate(5, 5), Rate(7, 7))


def test_an_ordering_is_kept_if_without_it_the_race_is_lost_on_a_shared_core() -> None:
    """On an idle core the race is always won, so only a rival shows that it is a race."""
    for seed in range(10):
        idle = replace(planted(seed, 3, races=1), chance_of_a_free_race=1.0)
        shared, chance = replace(idle, chance_of_a_free_race=0.0), random.Random(seed)
        search = Search(idle.outline(), Limits(topology=False))
        while not search.ledger.finished:
            plan = search.plan(1)
            for entry in plan.entries:
                search.record(entry)
            for ask in plan.start:
                number, bug = search.ledger.next_number, shared if ask.has_rival else idle
                search.record(ask.started(number))
                search.record(Ended(number, bug.attempt(ask.subsequence, chance)))
        assert search.ledger.best and shared.true_rate(search.ledger.best.subsequence) == 1.0


def test_a_search_that_is_cut_short_names_no_needless_seed_and_says_that_it_ended_early() -> None:
    class Seeded(Bug):
        def outline(self) -> Outline:
            return replace_field(super().outline(), seeds=(Seed("PYTHONHASHSEED", (7,)),))

    run = Run(Seeded(INPUTS, planted(1).causes), seed=1)
    run.until(lambda search: search.progress().lead_inputs < 100).wrap_up("time is up")
    best = result_of(run)
    assert (best.subsequence.seeds, best.is_early) == ((), True)


def test_a_race_that_the_whole_trace_never_wins_gets_its_last_input_aimed(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    update = Selector(contains="update")
    monkeypatch.setattr(steadying, "late_edges", lambda histories: [Edge("late", 5, then=update)])

    class NeedsAim(Bug):
        def true_rate(self, subsequence: Subsequence) -> float:
            is_aimed = any(edge.first == update for edge in subsequence.added)
            return super().true_rate(subsequence) * is_aimed

    assert result_of(Run(NeedsAim(12, (frozenset([3, 11]),)), seed=1)).inputs == 2


def test_the_kinds_that_earlier_results_needed_are_guessed_first() -> None:
    outline = planted(1).outline()
    inputs = (
        replace_field(it, kind="move" if it.number == 50 else "flap") for it in outline.inputs
    )
    outline = replace_field(outline, inputs=tuple(inputs))
    for kinds, is_guessed in (((), False), (("move", "move"), True)):
        (first,) = Search(outline, Limits(topology=False, needed_kinds=kinds)).plan(1).start
        assert (50 in first.subsequence.inputs) == is_guessed


@pytest.mark.parametrize("seed", range(2))
def test_a_bug_that_needs_most_of_its_inputs_still_sheds_the_others(seed: int) -> None:
    bug = planted(seed, size=46, inputs=66)
    run = Run(bug, seed, slots=8, limits=Limits(replays=1000, topology=False))
    assert set(result_of(run).subsequence.inputs) == bug.causes[0]
