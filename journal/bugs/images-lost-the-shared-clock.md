# Images lost the shared clock, and a clock's jump did nothing

**How it showed.** No idle time was skipped for any image. One whose controller aborts when its time of day goes back passed under `clock-jump`. 8c64a323 reported that crash.

**Found by.** An independent check of the testbed at 9623d6fa.

**Cause.** [Each start in an image had been given its own IPC](an-images-host-names-led-nowhere.md), but the clock is a System V segment of the machine's. No test looked at an image's clock. And `clock-jump` asked only whether the run was traced, which it now is even after a program could not be given the clock.

**Fix.** The IPC namespace is gone. If a program of the start-up lacks the clock, as a 32-bit one does, `clock-jump` gives no verdict, and the fuzzer leaves it out.

**What failed.** At first any later program counted too. An independent attempt to break that fix ran a short 32-bit tool at each port event, and `fuzz` stopped at a jump that it had drawn itself: `test_a_32_bit_tool_that_runs_after_the_start_up_rules_no_clock_jump_out`.

**Cost.** Images share System V IPC and message queues with the computer, as at 8c64a323. To have both, the clock would have to be a file that every program can open, whatever its root and its user. [That was done later](images-shared-system-v-ipc.md), for runs with images.

**Test.** `test_a_process_in_an_image_has_its_idle_time_skipped_and_sees_its_clock_jump`, `test_a_clock_jump_that_a_program_cannot_see_gives_no_verdict_and_is_not_drawn`.
