# One sick machine ended campaigns as failed

**How it showed.** On one of four machines the controller hung up on its switches. Each campaign that came to that machine ended as `failed`, and its seed was never fuzzed.
A first fix made such a run again until it passed. So a build that hung up in one start of three had "12 clean" runs. And it missed the campaigns of `night --count`.

**Found by.** An independent check of a fix.

**Cause.** A run with no verdict was the campaign's outcome, on one worker's word. The first fix compared no machines, and lay in the worker's code for plain campaigns.

**Fix.** The coordinator holds the answer of a single run that has no verdict even before its first input, and retries the same machine three times. If each retry ends so, the run is made on another machine.
The answer counts if a retry is clean, if the other machine fails too, if there is no other, or if the first takes no retry within 120 s.
A run that loses its verdict later still fails its campaign at once. To make it again elsewhere could hide a hang that comes only now and then.

**Test.** `test_a_run_that_keeps_no_switch_from_the_start_is_excused_only_on_a_sick_machine`, `test_such_a_run_counts_if_its_machine_is_lost_before_it_can_be_retried`, and `test_a_campaign_that_keeps_no_switch_from_the_start_has_no_verdict`.

**Cost.** A controller that keeps its switches nowhere takes five runs to fail its campaign, and not one. A build that fails by chance four times in a row, and then not, is taken for a sick machine in that one campaign.
Later fixes cover [two sick machines](two-sick-machines-failed-a-job.md), [a change of coordinator and a busy machine](a-held-answer-was-forgotten.md), and [timed nights](a-sick-machine-spoilt-a-timed-night.md).
