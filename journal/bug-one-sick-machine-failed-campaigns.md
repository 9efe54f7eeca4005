# One sick machine ended campaigns as failed

**How it showed.** On one of four machines the controller hung up on its switches. Each campaign that came to that machine ended as `failed`, and its seed was never fuzzed.

**Found by.** An independent check of a fix.

**Cause.** A run with no verdict was the campaign's outcome, on one worker's word.

**Fix.** A run that has no verdict even before its first input is treated as a controller that does not start: the campaign is tried again, and fails after six such tries in a row.
A run that loses its verdict later still fails its campaign at once. To make it again elsewhere could hide a hang that comes only now and then.

**Test.** `test_a_campaign_that_keeps_no_switch_from_the_start_is_left_for_another_worker`.

**Cost.** A controller that keeps its switches nowhere takes six runs to fail its campaign, and not one.
