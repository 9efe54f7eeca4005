# Are the tests as strict as they were?

Thirty tests were deleted, turned round or loosened between 2683dbf and 8c64a323. An independent check read their successors at cb39de7f. Another read the laxer ones again at 9819c789, with every test that had changed since. It ran none. "Safer" means that the test asks for something else because Winnow now gives a safer answer.

| What it was about | Its successor | Judgement |
|---|---|---|
| Three old machines are no copies, on five stores | `test_three_old_machines_that_come_back_together_count_as_no_copies` | Put back |
| A campaign does not pass while its failing worker is cut off | `test_a_campaign_waits_for_a_trace_whose_worker_can_tell_nobody` | Put back, as expected to fail |
| Four failed starts count against a build | `test_four_failed_starts_in_a_row_count_against_a_build_too` | Put back, as expected to fail |
| A sound build passes after a shortage of CPU | `test_a_campaign_is_unjudged_if_its_machine_may_have_caused_a_failure_that_never_replays` | Not put back. Pins "unjudged", which is safe |
| A moved bug is not called fixed | `test_a_bug_that_has_moved_beyond_what_is_tried_looks_fixed_and_the_verdict_allows_for_it`, `test_the_verdict_allows_for_a_counter_that_now_overflows_at_a_hundred` | **Laxer**: both demand "fixed" for a buggy build. No expected failure |
| A reworded log, a hidden deadlock or a broken command is no fix | `tests/fixes/test_limits.py` | Broken command: as strict (inconclusive). The other two: **laxer**, they demand "fixed". No expected failure |
| A search does not slip to a look-alike in silence | `test_a_search_does_not_slip_in_silence_to_a_bug_with_the_same_diagnosis` | Put back, as expected to fail |
| Crashes with other complaints are told apart | `test_a_complaint_that_looks_like_noise_still_makes_another_crash`, `test_a_crash_that_lacks_the_recorded_complaint_is_another` | Put back, and no longer expected to fail. `test_an_older_trace_whose_tail_lacks_the_complaint_is_the_same_for_any_complaint` is still **laxer**, though such a result must now state its doubt. At 500 lines only "told apart" is checked |
| A short deadlock does not pass, and a loading replica is not blamed | `test_look_alikes.py`, `test_no_invariant_is_held_against_a_replica_that_greets_before_it_loads` | Two put back. The third asks for no verdict, not a pass: safer |
| Connections end as TCP's do | `test_a_writer_that_was_not_told_of_a_hang_up_is_not_blamed` and its neighbours | Not put back, but safer: all demand no verdict |
| The model's recovery | `AFTER_BAD_DISKS`, `AFTER_FAILED_STARTS_OF_FIVE` | Put back. Failed starts with a write and a bad disk run on five voters only, as of old |
| The model's safety | `LONG_REVERTS`, `RETURNS_AFTER_A_REVERT`, `A_LIST_SAVED_ALONE`, `test_each_rule_is_needed` | Mostly put back. **Laxer**: the model still assumes that a long revert is noticed in time. It now names the rules on standstills and strangers, but each only sets the same flag. Only `test_witnesses.py` tests their signs |
| A night's failures are counted from outside | `nights-add-up` | Put back: it lists and fetches every packed trace, and compares their number with `night.packed` |
| A farm that books a failure twice is caught | sabotage `a-night-books-a-failure-twice` | Put back |
| Both slow stores are hit in mid-step | `restart-three-beside-two-slow` | Put back: waits for each of the two to start an epoch or to fetch the ledger |
| Dead ends on real processes | `test_stores_that_took_writes_in_vain_undo_none_that_the_others_acknowledged` | Put back, all three endings |
| A revert on real processes | `test_a_reverted_store_makes_no_quorum_with_laggards_and_an_empty_disk` | Put back |
| Replaced machines on five voters, and 50 uploads | `test_an_old_machine_of_five_neither_stands_in_nor_starts_an_epoch`, `test_a_replaced_machine_counts_as_no_copy`, `test_the_old_machine_of_a_store_that_holds_only_blobs_takes_none` | The named cases are put back in substance. A `host` edited by hand is tried again |
| A build that keeps no switch is not retried until it passes | `test_a_run_stands_unless_its_control_fails`, `test_a_build_that_never_keeps_a_switch_on_this_worker_is_left_to_the_others` | As strict, but for the gap about four failed starts |
| Machines short of memory fail no campaign | `test_a_worker_with_lower_limits_fails_no_campaign_on_a_farm_of_one_machine`, `test_a_controller_that_takes_too_much_only_now_and_then_passes_no_campaign` | Lower limits: as strict. No memory: unjudged in place of a pass, which is safe |
| A sick machine fails no timed night | `test_a_build_that_does_not_start_fails_a_night_only_if_it_starts_on_no_machine` | As strict: demands a pass with one or two sick machines |
| A pause fails no night | `test_a_failure_that_a_pause_may_have_brought_about_leaves_a_night_unjudged` | Safer |
| A judge sees a fresh dump; a fix may rename what `ready` waits for | `test_a_judge_that_misses_a_dump_gives_no_verdict_until_its_files_are_listed`, `test_a_fix_may_rename_what_ready_waits_for_if_the_new_ready_fits_both_builds` | Not put back. The user must declare more; a missed dump gives no verdict, which is safe |
| Another controller under the same name is refused | `test_another_controller_is_refused_until_it_declares_the_traces_project` | **Laxer**: Heron's files under Kestrel's name are no longer tried. No expected failure |
| An earlier client or store still works | `test_a_node_of_another_protocol_can_neither_use_the_ledger_nor_stop_it` | Not put back; both are refused, which is safe. I found no test of the old client's refusal |
| A certificate's replays use only its inputs | `results-are-certified` | As strict for plain results. Others are held to what they state |
| A flooding controller is not certified | `test_a_trace_whose_controller_mostly_floods_in_real_time_is_not_certified` | As strict: still needs "flaky", and no result |
| Correct controllers bear all default faults | the targets' `weights` | Plover and Heron: put back. OVN keeps `disk-full = 0`, and `test_the_database_stays_out_of_service_after_its_disks_were_full` now shows why. Faucet keeps `switch-reorder = 0`, and Gannet caps ZooKeeper's back-off, each with a stated reason |
| OVN's search ends in 600 s | `test_the_crash_on_a_freed_datapath_is_dug_out_of_other_inputs` | **Laxer**: `_ITS_CORES` is capped by its 2 cores in `costs.tsv`, so the limit is 1,800 s on every machine |
| An election spoils no neighbour | `test_an_election_spoils_no_neighbour_that_may_have_brought_it_about` | As strict: exact list of all the endings that there are |

## Tests that changed after 8c64a323

The first three are compared with 0a0dabb9, and the others with cb39de7f.

| What it was about | Its successor | Judgement |
|---|---|---|
| A night that loses many runs does not pass | `test_a_night_that_loses_many_of_its_runs_does_not_pass` | **Laxer**: every fifth shift now outlasts its machine, so more is lost. It no longer shows that the old workload is enough. `test_lost_runs_can_be_too_many_though_each_was_made_again` covers the rule on another |
| A slow takeover is a violation | `test_an_old_leader_that_returns_as_a_standby_buys_a_slow_takeover_no_time`, `test_a_slow_takeover_counts_if_only_one_of_three_is_left_to_make_it` | **Laxer**, but never a pass: if the majority needs the restarted replica, 10 s gives no verdict, and the violation is asked for at 100 s |
| Random nights, fixes, merges and splits | `tests/farm/triage/test_model.py` | More kinds of step, but **laxer**: once any trace is deleted, no later night is checked for false blame. A wrong closing is looked for only before the night ends. A night may pass with a deleted failure that an earlier fix has cleared |
| A mute covers no other bug | `test_muting_a_bug_mutes_no_other_that_looks_just_like_it` | **Laxer**, but never a pass: it asked for an alarm, and now takes any complaint with the word "bug". So does every `not is_clean` |
| Hung replays count against a certificate | `test_as_many_hung_replays_count_against_a_certificate_as_it_can_bear` | **Laxer, slightly**: a fourth is stopped and not counted, so five hits of nine starts can certify |
| A restore does not take a farm for unused | `test_a_farm_is_not_taken_for_unused_while_the_stores_with_its_jobs_are_away` | Four empty stores are the harder case. **Laxer, slightly**: three are no longer tried |
| An upgrade from 8c64a323 | `test_a_farm_with_packs_archives_and_a_checkpoint_opens_whole_and_can_be_backed_up` | The same checks. **Laxer, slightly**: it reserves four cores in place of two |
| A reverted store that votes is caught | sabotage `a-reverted-store-votes` | **Not shown**: it takes out a second rule, has a harder plot, and [was not run again](a-check-of-sick-disks.md#the-sabotages) |
| Other sabotages | `any-failure-reopens-a-bug`, and the backup's | As strict by reading: the first is smaller and has its own plot, and the second takes out a further guard |
| A store that has caught up has every trace | `_a_store_that_lags` | As strict: asks the store itself, since a coordinator now refuses after 3 s |
| A greedy controller is told of its limit | `every_job_ends_with_the_right_answer` | Stricter: a cancellation no longer excuses it |
| A pause of the tests' own process | none | Stricter: it tested a false clock of the harness, which is gone |
| A second machine with a store's identity | `test_replaced.py`, `test_a_host_that_is_edited_by_hand_gives_no_second_machine_its_identity` | As strict. A `host` edited by hand is tried again |
| Harmless lines make no other crash | `test_crash.py`, `test_telling_apart.py`, `test_crash_remarks.py` | Safer: a line is excused only by evidence. Five cases moved to `test_crash_names.py`. A remark that never comes again is now expected to fail |
| The same missed news counts as the same bug | `test_elsewhere.py` | Safer: only in a stored result |
| A night on short-lived machines passes | `test_lost_runs_can_be_too_many_though_each_was_made_again` | Safer: unjudged |
| An overdue restart slows every clock | `test_speeds.py`, `test_slowing_all_timers_stretches_no_lease` | Safer: a declared leader's clock is left alone |
| Revoked tokens and keys, zones, splits, tickets, rounds, untraced runs, uncarried traffic | the same files | As strict or stricter. Several are no longer expected to fail |

Since that reading, the test of many lost runs has its old workload, the slow takeovers are expected failures, three empty stores are tried again, and the upgrade has two cores. The model of nights and the test of a mute were tightened. No independent check has read those changes.

## Tests that changed after 9623d6fa

Independent checks read each change. Most were as strict as before. These were not.

| Test | What the check found | What we did |
|---|---|---|
| Four tests of the nodes' state in an outage | They no longer covered a coordinator that is cut off | [Undid the change](bugs/a-revoked-token-saw-the-nodes-state.md) |
| The model of nights | Its check that a correct build is not blamed applied to 4 nights, and not to 7 | Put the condition back |
| A burst of searches is pushed back | The same assertions, on another size of upload, since more now fit | Kept it |
| Each image has its own IPC | It is now expected to fail | Kept it, since that namespace took the clock from every image |
| No build is blamed after a rename in an upgrade | It lost the case of a file that is only watched by `stat` | Kept it, since the wider rule excused true crashes |
| Four tests of routes | Their routes now name a gateway. One with none has no verdict | Kept them, since Linux does not forward by such a route |

## Tests that changed after 6ab5cabb

Independent checks read these changes too. The others were as strict as before, and the test of images' IPC passes again.

| Test | What the check found | What we did |
|---|---|---|
| A crash of both builds is another bug only if it has words of its own | Its successor, `test_similar_crashes.py`, runs no real controller, asks only that the build is not called fixed, and has one trial | Kept it, since the old verdict hung on how many runs a check had made |
| An overflow in a helper is the same crash | Its case for glibc, which was added after 6ab5cabb, is now expected to fail | Kept it, since the wider rule took two segfaults for one |
| Two tests of later code | They now switch off the watch for overload, which they do not test | Kept them. Under load their clean replays were rightly inconclusive |
