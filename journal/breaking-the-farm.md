# Breaking the farm

The farm passed its own tests and thousands of simulated crash schedules. Those were written by its
authors, so they try what the authors had thought of. `chaos/` was written from the documents alone.
[docs/guarantees.md](../docs/guarantees.md) has the promises and the final figures. This entry has what
broke, in the farm and in the check.

## Choices

**Real partitions and real power loss on one machine.** `SIGKILL` keeps the page cache, so it cannot tell a
store that syncs from one that does not. A TCP relay would not have carried the stores' UDP roll call. So each
node gets a network namespace behind a router that drops packets, and an ext4 image that is shut down without a
flush. That needs root. A farm whose stores do not sync loses every trace in one `blackout`.

**A controller of 85 lines.** A replay of Kestrel takes three processes and some seconds, and under load a race
may honestly fail to certify, which leaves "the right answer" vague. The tripwire takes 0.13 s of CPU and
has exactly one cause. Eight cores get through some 9,000 attempts in a run of ten minutes.

**Skew by whole hours.** "No replay starts after its verdict" compares the clocks of two machines, both of
which the nemesis sets wrong. With whole hours, the true time can be worked out afterwards.

## Bugs in the farm

| | What happened | Cause | Cure, and its test |
|---|---|---|---|
| 1 | A third of the workers had full disks for 10 s, and 23 innocent jobs were `failed` for good. It happened in each of the first four runs | A worker that could not set up its sandbox blamed the task. It failed fast, so it took six tasks of one job in a row | A worker that is short of room takes the blame, and only a worker's first failure counts against a job. `test_broken_workers_fail_no_job`, `test_a_disk_that_was_full_for_a_while_is_not_blamed_on_the_job` |
| 2 | **Twenty seconds of acknowledged traces, jobs and verdicts were destroyed**, though only two disks were lost (seed 11, `destroy-the-holders`). Eight checks failed | Two stores had missed those writes, a third came back with an old disk, and the coordinators had empty folders. After 10 s the three gave up waiting for the silent stores, and formed a quorum. The one store with all the data came back 6 s later, and was made to follow them | With any store silent, a cold start needs a coordinator that remembers that store, or an operator's word. `test_a_coordinator_with_an_empty_folder_vouches_for_nobody` |
| 3 | A job was taken over 9 s after its coordinator died, and yet started no replay for 30.5 s | With 55 jobs on 12 workers, it went to the back of the queue | A job that is taken over goes first. `test_jobs_that_are_taken_over_go_first_on_a_crowded_farm` |
| 4 | After that cure, a job stood still for 36 s | Jobs were charged for the workers that they held through a store's election, and paid it back at a fifth of a worker | Nobody is charged for a stalled ledger. `test_no_job_pays_for_the_time_that_the_ledger_was_stalled` |
| 5 | `/metrics` answered 401, which its OpenAPI description left out | | `test_requests_made_from_the_openapi_description_get_the_answers_that_it_describes` |
| 6 | As root with no namespaces, and with Python under `/root`, every job failed | `auto` chose the sandbox `user:nobody`. Its trial passed, since `setpriv` starts the first Python with root's rights. No controller could start | The trial starts Python once more. `test_a_user_who_may_not_run_winnow_s_python_is_no_sandbox` |
| 7 | On separate machines, two stores were destroyed. Work resumed in 5 s, but 6 of 39 jobs started nothing for 34 to 59 s | Bug 4 again, by another way: they were charged while their workers waited to save a certificate's log. The cure of bug 4 knew only of the ledger | A task costs its replay and at most 1.5 s more, whatever held it up. `test_no_job_pays_for_the_time_that_its_worker_waited_for_a_blob` |
| 8 | With two stores cut off, nothing could be read or written for all 36 s (seed 13, `lose-two`) | Two of the other three had come out of an earlier partition with writes that were never committed. NATS undoes those one by one, for minutes, and the two were called whole meanwhile | The launcher drops them at once, and a store that is behind is not whole: [overruled-writes.md](overruled-writes.md). `tests/farm/storage/ledger/test_dead_ends.py` |
| 9 | A job that was taken over started its next replay 35.4 s after the loss (seed 12) | Its status shows a result at 10.3 s and no attempt until 35.4 s: assembling the result had used up its place at the front | A job goes first until a worker says that one of its replays has started, after the loss of a worker too. `test_a_job_that_is_taken_over_starts_a_replay_whatever_chore_comes_first`, `test_a_job_that_loses_its_only_replay_does_not_wait_for_its_next_turn` |
| 10 | Seen only under sabotage: a job whose blob was missing from every store was tried 315 times in 7 minutes, and the campaigns behind it crawled | The worker took the blame, so the job was never charged and stayed the hungriest, and each try made a worker rest. 64 such jobs would also have kept all others in the queue | Nobody is blamed. The job says what it waits for, gives up its place, and tries again ever more seldom, with a survey, since a replay would use up one of its 5,000 attempts. In a simulated 1,000 s, 501 tries became fewer than 20. `test_a_job_without_its_trace_says_so_holds_up_nobody_and_ends_once_it_is_back`, `test_jobs_without_their_traces_keep_no_other_in_the_queue` |
| 11 | With bug 8 mended, two stores were lost, and a job that nobody took over started nothing for 33 s; another for 36 s (`split-then-lose-two`, seed 101) | A stall of 11 to 13 s, and then its ordinary turn, which in a large group was up to 60 s by itself | For a minute after a store or a coordinator is lost, whoever has waited 10 s goes first. Doing so at all times would give a flood a turn for each of its jobs. `test_after_a_loss_a_job_with_a_small_share_waits_for_no_whole_turn` |
| 12 | In the simulation, a new group's first job pre-empted nobody | Each coordinator adds up the shares in another order, so they differed in the last bit, and each chose another's job as the victim | They are rounded. `test_coordinators_agree_on_whose_replay_gives_way` |
| 13 | A group of stores never recovered (`--groups 2`, seed 45). Nothing was lost | Two stores had old disks, and waited for the other three. One of those lost power 1 to 3 s after installing its leaders' snapshots, and on starting said that it had dropped damaged messages of two streams. That made three bad disks. A replica saves its leader's snapshot first and syncs the messages last, so the cut fell before the snapshot, which the launcher took for a loss | Such a replica is cut back to its last sound block, and fetches the rest: [unfinished-catch-ups.md](unfinished-catch-ups.md). `test_it_neither_counts_as_a_third_bad_disk_nor_keeps_a_hole` |
| 14 | Found in writing that test: after such a power cut, **a store could serve with messages missing**, and would have passed the holes on if it had come to lead | A block that never reached the disk, or that only NATS's summary knew of, leaves no cut to notice | The same cure and test |
| 15 | Found by that test: a store had every message, and stayed `catching-up` for good | It had started in the middle of a catch-up, and found no leader for 5 s. NATS then never begins to answer reads | Its launcher restarts it after 30 s of that. `test_it_comes_to_serve_though_it_finds_no_leader_at_first` |
| 16 | On one core, `farm-recovers` failed with "sees only 0 workers" | Workers that rested after starved replays were left out of `GET /v1/farm`, as if they were gone | They are counted, and shown as resting. `test_workers_that_rest_are_shown_as_resting_and_not_as_gone` |
| 17 | **A store came back from a power cut without 44 messages, led, and passed the hole on** (seed 61, `kill-a-catch-up`). The scrub mended it | It had been killed in a catch-up before. No later server syncs what an earlier one wrote | The launcher does, before each start: [unfinished-catch-ups.md](unfinished-catch-ups.md#a-third-which-the-cure-had-missed). `test_what_a_killed_server_left_unsynced_is_synced_for_the_next`, and that round |
| 18 | Coordinators logged the webhook's URL, which may be a secret | The HTTP library logs every request | It is silenced. `test_a_night_ends_with_its_bugs_listed_drawn_and_announced` |
| 19 | A listed bug changed its id, and two could be joined, when coordinators' clocks differed (seed 63) | Variants were filed in the order of their jobs' wall-clock times | They are filed in the ledger's order. `test_a_result_from_a_clock_that_was_behind_neither_joins_nor_renames_bugs`, and `bugs-keep-their-ids` |

The first cure of bug 9 failed its own new test. A worker died with a task, the task was pre-empted for another job before
anyone had noticed, and so it was no longer counted as lost: that job waited 38 s. The stores' own fault runs found
others: see [damage-in-the-stores.md](damage-in-the-stores.md) and [returning-stores.md](returning-stores.md).

Seeds 12 and 13 had both kept that deadline before, so a seed that passes proves little by itself.

Bugs 3, 4 and 7 tempted us to call the check too strict, since the farm as a whole was at work again within 10 s each
time. But the promise is made of each job, and each time there was a real unfairness behind it.

The second bug is the one to remember. The limit was written down ("a disk is known to be old only if someone who
saw it newer is up"), and read as if it were about exotic restores. But a timeout turned "nobody can tell" into "go
ahead", and coordinators that merely boot later than the stores would have done as well as wiped ones.

## Mistakes in the check

- The full load never filled the farm, and each job had a target of its own, so nothing was ever probed. `--flood` mends that. Even then
  no more than one job in a run was set aside, since each takeover starts a turn afresh; hence `--short-turns`.
- All 16 sabotages got away at once, on a VM. The tree had been compiled with unchecked hashes, so Python never read the edited files.
  For the same reason seed 43, which was meant to have short turns, had none. An edit now removes its file's bytecode.
  Those 16 were thus runs of the sound farm, six at a time on eight cores, and two of them broke `farm-recovers`. A sabotage keeps no logs, so
  we do not know why. On one core the check fails with "sees only 0 workers", while the workers rest after starved replays.
- The suite's short run had been cut from seven rounds to five, which left out old and slow disks, skew and deafness. It has its seven again.
- A power cut hung on machines whose workers use the `unshare` sandbox. The sandbox keeps a private copy of every
  mount, so an idle worker held a store's dead file system. Each node now sees only its own disk.
- That hang ended a run before its audit, every trace was "not read back", and one sabotage seemed to be caught. A
  sabotage now counts only if its run reaches a verdict.
- A sabotage that delayed refusals got away, and rightly: a timeout in the coordinator cut the delay short, so the promise
  held. It now delays the answer after that timeout.
- A store that votes on any disk was expected to lose traces. It lost jobs, and the traces could all still be read.
- A takeover that took a minute got away once, in four rounds of which only two hit a coordinator, with three jobs on the
  farm. Run again as it was, it showed a standstill of 36 s. It now gets six rounds.
- The first two runs on separate machines were meant to skew clocks, and did not: the script that drew the hours
  read `-24` as an option. The list of faults had " h" with no number, which is how it was noticed.
- The first timing of a long job's resumption was lost to the hang above.
- The cure of bug 16 made `farm-recovers` weaker: a worker that never took a task again now counted as there. The check asks once more that none
  is resting, and a sabotage shows it.
- The first plot against catch-ups probed only recent traces. On the old code it left a hole in older ones, which only the store's log showed. That hole had been
  fetched before a *kill*, a round earlier, and following it up gave bug 17.
- With a coordinator frozen, a job's only reader could hang for 25 s, and the check then did not see that the job was set aside. Seed 74 broke the 30 s so for three
  jobs, and probably for two more. Each coordinator now has a watcher of its own.
- The client that splits failures off took two with one shape for twins, though a merge had brought one of them from another target. The farm rightly refused.
