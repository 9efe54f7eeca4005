# A replay left out the time before the first input

**How it showed.** A scenario that began with a wait of 30 s failed in every recording and in no replay, and `replay` exited with 0.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** A wait was kept only after a kept input, and the wait at the end needed an input to count from.

**Fix.** The start counts as a kept input. A recording with no input waits for as long as its violation took.

**Test.** `test_a_replay_keeps_a_wait_before_the_first_input`, `test_a_replay_keeps_the_wait_of_a_scenario_with_no_input`.
