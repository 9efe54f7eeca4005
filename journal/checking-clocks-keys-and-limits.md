# What the check found among clocks, keys and limits

The farm had gained [one time](one-time-for-the-farm.md), [a watchdog and a way to notice reverts](stuck-and-reverted-stores.md), [a key for each machine](an-identity-for-each-machine.md)
and [limits on a job](limits-of-a-job.md), each with its own plots. An independent check listed the promises from the documents, aimed six more plots at them, and followed up two tests that had each failed once.
[Its runs](#the-runs) are below.

## What was wrong in the farm

None lost data or gave a false result. Each has a test that fails without the cure. The check made these cures itself, so they have had no second pair of eyes.

| | What happens | Cause | Cure, and its test |
|---|---|---|---|
| 1 | A night says "2 runs: 0 clean, 3 failing" | A crash lost a run's answer after its trace had been saved. The run was made again, failed again, and each trace was counted as a run | A night with a count counts the campaigns that failed. `test_a_run_that_was_made_again_…` |
| 2 | `winnow stores` exits with 3 straight after `winnow up` | `up` waited for the stores to serve. One that had begun to compare its blobs before another was up was not yet whole | `up` waits for that too, for up to 15 s. `test_the_stores_are_whole_as_soon_as_up_returns` |
| 3 | A revoked machine finishes the uploads that it has begun, and keeps their slots for as long as it likes | Its key was checked only as a request began | It is checked for every piece. `test_an_upload_that_is_under_way_…` |
| 4 | A controller passes the limits unblamed: in a file that it has deleted, in a `memfd`, or below a path of 4,096 bytes | The worker looked only at the folder, and at mapped memory | It looks at open files too, every 2 s. A path that is too long counts as too much. `test_what_a_controller_takes_out_of_sight_…` |

For 1 there were two other ways. A run whose trace is saved could be kept from starting again, but that trace may still lie in a dead worker's outbox when the run is handed out.
Or the second trace could be refused, but it may be of another bug, and cannot be made again. So both are kept, and only the count changes.
A night without a count has many runs to a shift. If a shift's answer is lost, its failures still count and its runs do not, so that night reports too few clean runs.

For 4, open files are not read at each of the worker's four looks a second, since 400 switches make for thousands of them. What that would cost was not measured.
A `memfd` that is also mapped counts twice. A folder that the controller has made unreadable is still not measured, and a full disk is what stops it.

## Promises that had no check

| Promise | Now |
|---|---|
| No machine makes more than two of a batch. Only the plot in which one machine is alone looked at that | `batches-are-spread`, for every result of every run |
| Another machine checks each log of a batch | `no-machine-checks-itself` |
| Two wrong clocks are outvoted; one is, with two stores lost | `two-wrong-clocks`, `a-wrong-clock-beside-two-lost` |
| A revoked machine is disconnected within 5 s | `revoke-what-is-connected` |

Each of the two checks catches a sabotage of its own.

## Were the changed tests as strict as before?

| The change | Verdict |
|---|---|
| `fixed-bugs-stay-fixed` now holds whatever the clocks of coordinators and workers say, and gave up for good once two stores' clocks were wrong | Stricter in the first, and looser than the documents in the second. It now holds with two as well, until a third is wrong or another fault strikes |
| The guide's first example, which is run as a test, gained `--wait 60` | That hid 2 above. It is gone again |
| The simulated farm trusts one machine | As strict as before, but not what a real farm does. The crash schedules now trust none wherever they have three workers. Seeds 3001 to 3400 pass, with 5,995 faults |
| A store's "main" process is the launcher under its watchdog | As strict. The launcher is what it was before |
| The sabotages' calm round skews a worker's clock, and no longer a store's | As strict. It is there to pass the time |
| The test of a worker's part of the bus | Stricter: it also forges another machine's subject |
| The writer in the test of a revert reaches the twin | As strict. The reader, who must get no answer, is unchanged |
| Two test controllers spin where they slept | As strict. A sleep would be skipped |

## Mistakes in the check

- `refusal-within-5-s` took every spell but the loss of two machines for an outage, and so also the two new kinds, in which work must be accepted. No run with the deadlines had met those plots before seed 3001.
  It names the two outages again, and the same history was judged once more.
- `revoke-what-is-connected` first revoked a host that the farm had never heard of, and took "not found" for done. So seed 3002 said twice that a revoked key had got in, of a key that was not revoked.
  Defect 3 is shown by its own test, and not by that run.

## After the last mends

[Three more runs](#the-runs) were made on the final source. A farm of 20 nodes under the full load overloads one 8-core VM, and does so more now that replays no longer sleep.

**Refilling was too slow.** In `power-cut-a-return`, two wiped stores each fetched some 5,800 small blobs in two passes, at about 30 a second, and were whole after 196 s. A store fetched four at a time, and
each fetch mostly waits. It now fetches sixteen. That is a guess at the cure: the next run did not get as far as that round.

**That next run broke two other checks, and neither is explained.**

- In `cripple-two`, one job stood still for 34.7 s after a store and a coordinator were half lost.
- After two coordinators had been restarted and a third of the workers muted, the farm was not called healthy for 180 s. At the last look, the third coordinator counted 11 workers of 12, while the other two counted all. So the count may only
  flicker while workers are passed between coordinators. But one worker's log ends with a store refusing its key during a cold start, when the store's answer to a login took over 2 s, and that worker started no replay afterwards. [The next entry](where-recovery-went-slow.md) explains all three.

## The runs

These are runs of the project's own check, made independently of those who wrote the farm. Each had a whole farm on **one machine**, an 8-core VM that was mostly overloaded,
and at times shared by up to three runs. **Nothing was lost, and no result or status was false.** A fault is one act, on one machine or several, and 228 of them only set a clock.

| Options of `python -m chaos` | Commit | Faults | Traces acknowledged | Losses of two; the longest standstill | Broken |
|---|---|---|---|---|---|
| `--seed 3001`, ten plots | `a471925` | 81 | 4,940 | 1; 15.1 s | the check's first mistake |
| `--seed 3002 --light`, five plots | `77c6f4c` | 68 | 570 | | **`jobs-end-right`**, and the check's second mistake |
| `--seed 3003`, thirteen rounds | `8496c35` | 114 | 5,820 | 2; 12.8 s | the check's first mistake |
| `--seed 3004 --light`, `restart-any-three` nine times | `8496c35` | 108 | 588 | | nothing |
| `--seed 3005 --light --early-results --minutes 8` | `8496c35` | 73 | 963 | | nothing |
| `--seed 3006 --flood --minutes 7` | `4ebc130` | 65 | 3,704 | 1; 24.9 s | nothing |
| `--seed 3007 --minutes 6` | `052e59c` | 28 | 2,643 | 1; 23.3 s | nothing |
| `--seed 3008 --light --early-results --restore`, five plots | `5e38f6a` | 25 | 728 | 1; 16.6 s | nothing |
| in all | | 562 | 19,956 | 6; 24.9 s | |

In seed 3002, three controllers went past a worker's limits unseen. That is mended, and so are [three other defects](#what-was-wrong-in-the-farm), all before seed 3003.
The check's [first mistake](#mistakes-in-the-check) was to demand refusals where there was no outage; judged again, both histories break nothing. Its second was to try a key that it had not revoked.
No result grew, though 42 jobs reported twice. Every refusal that was timed came within a second.

Three more runs followed, each alone on such a VM, and the two with the full load overloaded it. They too lost nothing and gave no false answer, but **two broke a promise of recovery**, both [since mended](where-recovery-went-slow.md).

| Options of `python -m chaos` | Commit | Faults | Traces acknowledged | Losses of two; the longest standstill | Broken |
|---|---|---|---|---|---|
| `--seed 4002 --light --bucket`, eight plots | `868a1ea` | 54 | 1,250 | 1; 8.3 s | nothing |
| `--seed 4001 --minutes 14` | `868a1ea` | 148 | 8,040 | 2; 26.9 s | **`farm-recovers`**: two wiped stores took 196 s to refill, where the check allows 180 |
| the same, after refilling was made to fetch 16 blobs at a time, and not 4 | `4c7dd97`'s source | 138 | 5,904 | 1; **34.7 s** | **`resumption-within-30-s`** for one job, and **`farm-recovers`**: a coordinator counted 11 workers of 12 |

The last run ended before the round that had broken the one before, so it does not show that refilling is now fast enough. [The journal](#after-the-last-mends) has what is known.

**What these runs could not see.** The nodes shared one kernel and one real disk. A wrong clock reached only Python's wall clock, and not NATS or the file system. A revert was played by a frozen
process and its twin, and not by a hypervisor. The workers ran as root, and there was no TLS and no sixth store. No run lasted over 20 minutes, so none had every plot.
The last runs on separate machines, with a bucket or with seven stores, are [in the journal](checking-the-second-storage.md#the-runs-before-the-last-round). They came before the farm's time, the watchdog,
the machines' keys and the present search. [The check of the first storage](checking-the-first-storage.md) is there too.
