# What the documents admitted at 8c64a323: nights, the list of bugs, and standstills

## Bugs

| What was admitted | Its end | Where |
|---|---|---|
| Failing traces waited 20 s for a pack, and went with the disk | Fixed | [bug](bugs/failing-traces-waited-for-a-pack.md) |
| A failing trace is on one disk until the farm has it | Impossible to fix, since it begins there. The night knows the run, does not pass without it, and makes it again | [bug](bugs/a-night-passed-without-its-lost-runs.md) |
| A night passed though runs were lost with their workers | Fixed, also if their coordinator is lost with them. A race may stay away in the second run | the same, and [this](bugs/runs-were-lost-with-worker-and-coordinator.md) |
| A fix closed packed duplicates past 1,000, or all with a token that only reads | Fixed, and so for deleted, unfit and late ones | [first](bugs/a-fix-closed-failures-that-were-not-replayed.md), [second](bugs/a-fix-closed-failures-that-could-not-be-replayed.md) |
| A first build that seldom starts could pass | Fixed | [bug](bugs/a-build-that-seldom-starts-passed.md) |
| In a flood, a rare look-alike is counted as the common bug | Fixed once it has one result. Open until then: only a search of every failure could tell | [bug](bugs/duplicates-were-filed-by-a-majority.md), `test_muting_a_bug_mutes_no_other_that_looks_just_like_it` |
| One entry can mix two bugs, and muting mutes both | A mute now covers only known triggers, and another leaves the night unjudged. The entry still mixes them, since two bugs with one diagnosis look like one with two triggers | [bug](bugs/a-mute-covered-another-bug.md); [earlier attempts](one-entry-for-each-bug.md) |
| A mild load could end a job `not-certified` | Did not show in the simulation, since spoilt replays use up no limit | `test_a_search_outlasts_a_load_that_spoils_replays_and_is_too_mild_to_starve_them` |
| After three searches with no result, only a sample was searched | Fixed. Packed ones are searched while the night fuzzes. The rest stay unsorted, and fail it | [bug](bugs/look-alikes-of-fruitless-searches-were-not-searched.md) |
| One bug can have several entries | Open, with no new attempt. Each [earlier one](a-bug-is-its-mistake.md) risked mixing bugs | `test_one_bug_that_does_two_sorts_of_harm_has_one_entry` |
| One search in 27 stood still; others did for 31 s and 45 s | Those runs kept nothing that proves a cause. [Stuck tasks](bugs/a-stuck-task-held-a-search.md) give such standstills, and are fixed. So are three other causes, and a job says what it waits for | [one](bugs/a-broken-build-waited-behind-long-campaigns.md), [two](bugs/a-small-share-never-got-a-worker.md), [three](bugs/campaigns-stopped-each-other-for-ever.md) |
| Workers still rested 180 s after a shortage of CPU | Did not show in the simulation. A rest lasts two minutes at most, and only a new shortage renews it | `test_no_worker_rests_for_over_two_minutes_after_a_shortage_of_cpu` |
| A search waits for a third hung replay, or a slow one | Fixed for all four that two machines can hold. **Open** where its other tasks take over 10 s, since a hung one then looks slow. That has an expected failure | [bug](bugs/a-stuck-task-held-a-search.md) |
| A burst of searches delays uploads and urgent jobs | [Fixed](bugs/a-burst-of-searches-was-not-pushed-back.md) for uploads, claims and planning. Open for the queue to the ledger: see below | `test_an_urgent_job_starts_within_2_s_though_a_burst_has_filled_the_ledgers_queue` |
| On a crowded farm, replays need not resume in 30 s | Impossible where one replay of each job takes longer. The coordinator that once took no trace for 15 s was not reproduced | [guarantees](../docs/guarantees.md) |
| A trace that brings machines down, or has no copy, keeps its job open | Not a bug. To end it would let faults fail a job. It says why it waits, and holds up no other | `tests/farm/simulation/test_losses.py` |
| A pause, a shortage of CPU or one machine leaves a correct build unjudged | Impossible: a rare true bug gives the same runs, and unjudged is the safe answer | [pause](bugs/a-paused-worker-failed-a-night.md), [machine](bugs/one-machine-blamed-a-build.md) |
| After an upgrade, the same command started a second night | Fixed for later upgrades. The key changes once more with this one | [bug](bugs/keys-changed-with-an-upgrade.md) |
| A frozen worker can start a replay after its verdict | Fixed for a suspension. The rest is impossible, and the answer is thrown away | [bug](bugs/a-permit-outlasted-a-suspension.md) |
| One version of a job has two answers across an upgrade | Not a bug: keys come and go, and no value differs | [note](bugs/one-version-of-a-job-differs-across-an-upgrade.md) |
| Searches left a batch with a miss without a verdict | Fixed | [bug](bugs/a-search-ended-in-a-batch-with-a-miss.md) |

**The burst.** In that test, the ledger takes 50 writes a second, and the urgent job starts after 2.9 s. With at most four writes of other jobs under way, it starts after 0.9 s. That was not kept. On slow disks the same bound would hold each of 64 jobs' writes for longer than a permit lasts, and a coordinator cannot tell slow disks from a long queue.

## Promises

| What was weakened | Its end |
|---|---|
| A failing trace is uploaded when it is found | Kept again |
| The check of a fix replays everything under its bug | Kept again |
| The same command takes up the same night | Kept again, but for the upgrade to this release |
| An urgent job starts within 2 s however busy the farm is | Open, as the burst above |
| A night passes after a pause, if all replays were clean | The new rule is safer: the old one passed a true bug |
| Failed starts on one or two machines are excused | The new rule is safer: the old one passed a build that seldom starts. A machine whose control run fails is still excused |
| A duplicate that two bugs explain is unsorted | Kept again |
| Any id may be cut short | Open for archived spot checks, for lack of time. The ledger cannot look up the start of a name: `test_the_start_of_an_archived_jobs_id_gives_it` |
| A coordinator that is cut off hands over in 7 s; duplicates end in a minute | Both are among the promises: `test_a_coordinator_that_alone_cannot_reach_the_ledger_gives_up_its_jobs_and_workers`, `test_no_failure_of_a_known_bug_waits_for_long` |
| Only a broken worker's first failure is blamed on a job | It is among the promises, and `Call.is_suspect` keeps it: `test_broken_workers_fail_no_job` |

## Tests

| What was loosened | Its successor |
|---|---|
| A campaign waits for a worker that can tell nobody | `test_a_campaign_states_its_lost_run_and_fails_once_that_worker_brings_its_trace`. The old test is back beside it, as the expected failure that it was: `test_a_campaign_waits_for_a_trace_whose_worker_can_tell_nobody`. Such a worker looks like a dead one, for which no campaign may wait |
| Four failed starts count against a build | It is back, as the expected failure that it was: `test_four_failed_starts_in_a_row_count_against_a_build_too`. A repaired machine gives the same starts, and must not count against a correct build. Also `test_a_build_that_failed_to_start_elsewhere_must_start_many_times_in_a_row`, `test_a_build_must_still_prove_that_it_starts_after_its_job_was_taken_over` |
| A build that keeps no switch is not run again until it passes | The same two |
| A correct build passes after a shortage of CPU, which was an expected failure | The case with no pause of `test_a_campaign_is_unjudged_if_its_machine_may_have_caused_a_failure_that_never_replays` |
| Sick workers with lower limits, or with no memory, fail no campaign | `test_a_worker_with_lower_limits_fails_no_campaign_on_a_farm_of_one_machine`. With the usual limits it is unjudged: `test_a_controller_that_takes_too_much_only_now_and_then_passes_no_campaign` |
| A night does not hold a sick machine's runs against a build | `test_a_build_that_does_not_start_fails_a_night_only_if_it_starts_on_no_machine` |
| A pause fails no night or campaign | `test_a_failure_that_a_pause_may_have_brought_about_leaves_a_night_unjudged`, for the same reason |
