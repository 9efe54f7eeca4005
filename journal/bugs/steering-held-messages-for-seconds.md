# Steering held messages for seconds

**Found by** an independent check of one run's verdict at 8211b88c.

**How it showed.** One process worked for a while, and another logged a forbidden line since its idle store had not answered in time. No fault had been put in. That happened both during the start and after it.

**Cause.** Messages waited for their turn while any process was busy, for up to 3.75 s during the start and 0.3 s after it.

**Fix.** No message waits for more than 10 ms. The stages in which switches connected, and the wait before a process was started, are deleted.

**Test.** `test_a_busy_process_holds_no_message_up_for_long_during_the_start_or_after_it` and `test_no_message_waits_over_ten_milliseconds_however_many_go_before_it`.

**Cost.** See [the decision](../steering-proves-nothing.md#what-it-costs).
