# An independent check of TLS, buckets and a coordinator's processes

## The problem

A coordinator began to run as several processes, a flood's traces are handed in and packed in a new way, and each kind of job got its own record.
The last check had left out TLS, a bucket, the full load, teams' weights and the revoking of a pool.

No farm of `chaos/` has the 150 workers at which further processes start. So one run had the unchanged source and 360 stand-in workers.
Another used the new `--families`, which starts those processes on a small farm of real workers.

## The runs

Other work crowded the cores for much of the time, and several of these runs crowded each other. `64059c71` is the final source.
Runs that name no option of `python -m chaos` were scripts, which are not in the repository.

| Seed | Commit | Run | Outcome |
|---|---|---|---|
| 52001 | `8e394b45` | `--light --bucket --tls --haste --restore` | **Stopped, and not judged.** It played six rounds, but its workers rested for lack of CPU, and some 80 campaigns were still open |
| 52002, 52005 | `5ab60c59`, `43f8031f` | upgrade | **Stopped before the upgrade.** The old release's workers lacked CPU |
| 52003 | `a5ebfede` | 360 stand-ins | **The script failed** as it started |
| 52004, 52011 | `a5ebfede`, `6b07faad` | 360 and 156 stand-ins, TLS | **Stopped, and not judged.** With ten or more busy threads for each core, half or more of the uploads timed out or got 503 |
| 52006 | `43f8031f` | a pool is revoked, and a fix is checked | The pool stayed out. **The check of the fix was stopped** after eight minutes: with a fault every 15 s, 44 of its jobs were still open |
| 52007 | `89f101e3` | upgrade | Nothing was lost. A night's report lacked fields |
| 52008 | `89f101e3` | as 52006, with four rounds of faults | The pool stayed out, and the check of the fix ended |
| 52009 | `730ae805` | 360 stand-ins, TLS | Nothing was lost or wrong. The weights were not met |
| 52010 | `6b07faad` | the full load, `--tls` | 23 checks kept, **and two broken** |
| 52016 | `64059c71` | `--light --bucket --tls --families` | 21 checks kept. **`jobs-end-right` broke** for the 54 campaigns and the night that were cancelled by hand, for lack of time |
| 52017 | `64059c71` | 42 stand-ins, TLS, three teams | The weights were met over a minute. **One job waited for 64 s** |
| 52018 | `64059c71` | upgrade, of a copy of 52007's old farm | Nothing was lost, and all 112 open searches ended. The night had run out before the upgrade |

### The full load, with TLS

It had 17 faults, 58,000 requests, 1,816 acknowledged traces and 62 results. The slowest of 45 refusals took 0.1 s. These are the longest standstills:

| Case | Writes | Any one job's replays |
|---|---|---|
| A zone is lost, and then one store restarts and one pauses | 3.6, 4.4, 7.8 s | 16.6, 15.1, 16.2 s |
| A store is reverted by 2 s as two are lost | 8.1 s | 21.1 s |
| The power is cut with one store gone | 9.7 s | **30.7 s** |
| A replaced machine returns, with its disk and with none | 5.8, 3.4 s | 24.6, 27.6 s |

The 30.7 s broke `resumption-within-30-s`. Every node had just restarted, the first replay began after 10.6 s, and 40 searches then took turns on 12 workers with nine cores.
R2 speaks only of two lost machines on a farm that is not crowded, but the check asks for more. It was not changed, and the run was not repeated.

The run lost three cores during its last fault, and two more afterwards. Its open jobs would not have ended in time, so they were cancelled by hand.
That broke `jobs-end-right` 209 times, each time for one of those jobs. **So this run does not show that every job ends.**

### A bucket

In 52016 the bucket was frozen, further processes were frozen and killed, and the power was cut with one store gone. All 223 traces and seven results were right.
Its load judges no deadline. With further processes lost, writes resumed within 3.6 s and every job within 21.1 s. After the power cut that took 20.1 s and **34.4 s**, on four cores that another farm shared.

### Single processes of a coordinator

In 52009 each coordinator had three processes for jobs and one for clients. Each kind, and the first process, was killed and paused, on two coordinators at once.
The further ones were replaced, and ended with the first. Of 22,439 replays none started twice, and no status went back. All 142 traces were fetched, and all 110 short searches had the right number of inputs.
The longest standstill of a job was 28.2 s, with replays of 10 s.

### Weights

| Workers' time, as a part of what the weight gives | Weight 1 | Weight 2 | Weight 4 |
|---|---|---|---|
| 52009, 45 s before the faults | 1.58 | 1.01 | 0.85 |
| 52009, 45 s after them | 1.86 | 0.98 | 0.79 |
| 52017, 60 s | 1.06 | 0.96 | 1.00 |
| 52017, 15 s just after six urgent jobs | 0.57 | 0.92 | 1.15 |

In 52009 the two heavier teams had about ten workers for each search, which may be all that they could use. That was not recorded, so the run neither shows nor rules out a bug on a farm with further processes.
In 52017 every team had tasks waiting. One of the lightest team's six long searches started no replay for 64 s, with no fault, and the cause was not found.
An urgent job's first replay began 1.5 to 3 s after its receipt there, and 5 to 14 s after its upload began in 52009. The cores were full in both, so the promised 2 s were not judged.

### An upgrade from `2683dbf`

The farm had results, duplicates, a merge, a title, a muted bug, a fixed one and 114 open jobs, with a night among them. It was upgraded as the changelog says, got its sixth store, and then lost two.
Every open search ended with a result or as a duplicate, and the night counted each of its 229 traces once. 247 answers were compared at each step, and 705 across a checkpoint.
In 52018 the last night's `lost_reports` fell from 2 to 1 across the upgrade, and its idle time by a second. That was not looked into.

### A revoked pool, and a fix

Both machines of a pool were turned away within 2 s of its revoking, in mid-flood. After a restart of the whole farm, neither they nor a new machine got in.
The check of a fix then replayed all 93 packed duplicates and 55 other failures among faults, which took 19 minutes on three crowded workers.
It found that none still failed. A mistake in the script spoilt the replays that were to confirm that.

## What broke

| Find | Now |
|---|---|
| One faulty machine could make a new bug a duplicate, since a search ended as a repeat on one unchecked replay. In simulation it did so for two of the seeds 52012 to 52015 (J12, X7) | Mended: it takes two machines. Those two seeds now pass, as do 52019 and 52020 |
| A night's job had 30 fewer fields in its report than before the upgrade. The test suite found that too (J1) | Mended, and checked again |
| A worker whose pool was revoked told its operator to set `WINNOW_TOKEN` | Mended, and not checked again |
| J24 no longer holds to the letter. A failure that no result explains can end as a repeat, with no result of its own. A repeat also counts as one of the two results that explain later failures. This was found by reading | Open. J75 gives the new rule |

## The tests that were changed

They were compared with those of `8c64a323`, by reading. All that are not named here are as strict as before.

| Test | Verdict |
|---|---|
| `test_each_trace_is_in_one_pack_wherever_its_agent_was_killed` | It was deleted with no equal. `test_killed_outbox.py` is now as strict, and fails if the rule against counting twice is taken out |
| `test_a_dependable_bug_gets_one_batch_…` | **Looser, on purpose:** each input may be left out three times, and not twice |
| `test_uploads_take_turns_…` | The same assertion, but now only after some quick uploads |
| `test_packed_duplicates_get_jobs_…` | The same assertions. One call has 300 simulated seconds, where each of many had 60 |
| A static C program's lines | They are tested only when traced. The untraced case was expected to fail, and now has no test |
| `test_a_write_that_nobody_was_told_of_…` | Its rule was narrowed, and it tests both sides |
| P4Runtime's `test_sessions.py` | Slightly looser: it overlooks the warning that Winnow was frozen |
| `nights-add-up` | Stricter: it counts the packed traces that were downloaded, and no longer takes the night's word |
| Freezing the garbage collector in the voters' tests | As strict. **But it does not explain the one failure** of `test_three_sure_stores_go_on_with_a_fourth_though_two_of_them_have_never_met`. That passed 48 times on crowded cores, and every time with all voters paused for 1.5 to 6 s |
| `test_rewrites.py`, since `7fcf29cb` | As strict. Three expectations follow changed rules. One story gained a request, and a new test says when that rule must not apply |
| `trusting_controller.py` | As strict. The toy lacked barriers, so it was not the sound controller that the test needs. The assertions are the same |
| `11748cdb` | As strict. A stand-in store refuses a call on which it used to crash |

## Not checked

There were no cores left for `chaos.flooded`, so **the new hand-in of a flood was checked only by the farm's own lists and counts,** and not against the workers' disks.
Nor were there any for the full load on the final source, deadlines on a bucket, backups, damaged disks, clocks, hostile input or `chaos.sabotage`.
The new plots `freeze-first-processes` and `harry-processes`, and `chaos.flooded --families`, have never been run.
