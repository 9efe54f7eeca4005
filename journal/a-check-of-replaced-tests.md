# Are the tests as strict as they were?

Thirty tests were deleted, turned round or loosened between 2683dbf and 8c64a323. An independent check read their successors at cb39de7f. "Safer" means that the test asks for something else because Winnow now gives a safer answer.

| What it was about | Its successor | Judgement |
|---|---|---|
| Three old machines are no copies, on five stores | `test_three_old_machines_that_come_back_together_count_as_no_copies` | Put back |
| A campaign does not pass while its failing worker is cut off | `test_a_campaign_states_its_lost_run_and_fails_once_that_worker_brings_its_trace` | **Laxer**: asserts the clean verdict first. The old expected failure has since been put back beside it |
| Four failed starts count against a build | `test_a_build_that_failed_to_start_elsewhere_must_start_many_times_in_a_row` | **Laxer, slightly**: they are forgiven if it then starts many times elsewhere. Safer than the old system, which failed the old test. That has since been put back, as the expected failure that it was |
| A sound build passes after a shortage of CPU | `test_a_campaign_is_unjudged_if_its_machine_may_have_caused_a_failure_that_never_replays` | Not put back. Pins "unjudged", which is safe |
| A moved bug is not called fixed | `test_a_bug_that_has_moved_beyond_what_is_tried_looks_fixed_and_the_verdict_allows_for_it`, `test_the_verdict_allows_for_a_counter_that_now_overflows_at_a_hundred` | **Laxer**: both demand "fixed" for a buggy build |
| A reworded log, a hidden deadlock or a broken command is no fix | `tests/fixes/test_limits.py` | Broken command: as strict (inconclusive). The other two: **laxer**, they demand "fixed" |
| A search does not slip to a look-alike in silence | `test_a_result_claims_no_more_than_its_violation_since_two_bugs_can_look_like_one` | **Laxer**: accepts the slip |
| Crashes with other complaints are told apart | `test_a_complaint_that_looks_like_noise_still_makes_another_crash` (expected to fail), `test_a_crash_that_lacks_the_recorded_complaint_is_another` | Put back, but for old traces: `test_an_older_trace_whose_tail_lacks_the_complaint_is_the_same_for_any_complaint` is **laxer**. At 500 lines only "told apart" is checked |
| A short deadlock does not pass, and a loading replica is not blamed | `test_look_alikes.py`, `test_no_invariant_is_held_against_a_replica_that_greets_before_it_loads` | Two put back. The third asks for no verdict, not a pass: safer |
| Connections end as TCP's do | `test_a_writer_that_was_not_told_of_a_hang_up_is_not_blamed` and its neighbours | Not put back, but safer: all demand no verdict |
| The model's recovery | `AFTER_BAD_DISKS`, `AFTER_FAILED_STARTS_OF_FIVE` | Put back. Failed starts with a write and a bad disk run on five voters only, as of old |
| The model's safety | `LONG_REVERTS`, `RETURNS_AFTER_A_REVERT`, `A_LIST_SAVED_ALONE`, `test_each_rule_is_needed` | Mostly put back. **Laxer**: the model assumes that a revert is noticed in time. The rules on standstills and strangers are in the code and in `test_witnesses.py`, but not in the model |
| A night's failures are counted from outside | `nights-add-up` | **Laxer**, unchanged: trusts `night.packed`. The suite does not run `chaos.flooded`. Only a simulation counts them (`test_packs.py`) |
| A farm that books a failure twice is caught | sabotage `a-night-books-a-run-twice` | **Laxer**, unchanged: doubles only shifts |
| Both slow stores are hit in mid-step | `restart-three-beside-two-slow` | **Laxer**, unchanged: waits for either, and its docstring still says both |
| Dead ends on real processes | `test_stores_that_took_writes_in_vain_undo_none_that_the_others_acknowledged` | Put back, all three endings |
| A revert on real processes | `test_a_reverted_store_makes_no_quorum_with_laggards_and_an_empty_disk` | Put back |
| Replaced machines on five voters, and 50 uploads | `test_an_old_machine_of_five_neither_stands_in_nor_starts_an_epoch`, `test_a_replaced_machine_counts_as_no_copy`, `test_the_old_machine_of_a_store_that_holds_only_blobs_takes_none` | The named cases are put back in substance. A `host` edited by hand is no longer tried |
| A build that keeps no switch is not retried until it passes | `test_a_run_stands_unless_its_control_fails`, `test_a_build_that_never_keeps_a_switch_on_this_worker_is_left_to_the_others` | As strict, but for the gap about four failed starts |
| Machines short of memory fail no campaign | `test_a_worker_with_lower_limits_fails_no_campaign_on_a_farm_of_one_machine`, `test_a_controller_that_takes_too_much_only_now_and_then_passes_no_campaign` | Lower limits: as strict. No memory: unjudged in place of a pass, which is safe |
| A sick machine fails no timed night | `test_a_build_that_does_not_start_fails_a_night_only_if_it_starts_on_no_machine` | As strict: demands a pass with one or two sick machines |
| A pause fails no night | `test_a_failure_that_a_pause_may_have_brought_about_leaves_a_night_unjudged` | Safer |
| A judge sees a fresh dump; a fix may rename what `ready` waits for | `test_a_judge_that_misses_a_dump_gives_no_verdict_until_its_files_are_listed`, `test_a_fix_may_rename_what_ready_waits_for_if_the_new_ready_fits_both_builds` | Not put back. The user must declare more; a missed dump gives no verdict, which is safe |
| Another controller under the same name is refused | `test_another_controller_is_refused_until_it_declares_the_traces_project` | **Laxer**: Heron's files under Kestrel's name are no longer tried. No expected failure |
| An earlier client or store still works | `test_a_node_of_another_protocol_can_neither_use_the_ledger_nor_stop_it` | Not put back; both are refused, which is safe. I found no test of the old client's refusal |
| A certificate's replays use only its inputs | `results-are-certified` | As strict for plain results. Others are held to what they state |
| A flooding controller is not certified | `test_a_trace_whose_controller_mostly_floods_in_real_time_is_not_certified` | As strict: still needs "flaky", and no result |
| Correct controllers bear all default faults | the targets' `weights` | Plover and Heron: put back. **Laxer**: OVN keeps `disk-full = 0` after an unexplained failure. Faucet keeps `switch-reorder = 0`, with a stated reason |
| OVN's search ends in 600 s | `test_the_crash_on_a_freed_datapath_is_dug_out_of_other_inputs` | **Laxer**: `_ITS_CORES` is capped by its 2 cores in `costs.tsv`, so the limit is 1,800 s on every machine. The journal's "600 s again on four cores" is false |
| An election spoils no neighbour | `test_an_election_spoils_no_neighbour_that_may_have_brought_it_about` | As strict: exact list of all the endings that there are |
