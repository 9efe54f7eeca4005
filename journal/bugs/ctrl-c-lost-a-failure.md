# Ctrl-C lost a failure of `fuzz --keep-going`

**Found by** an independent check of nights at 8c64a323, in 2 of 29 interrupted commands.

**Cause.** The command found the outboxes empty while a worker was still checking a trace. It then stopped the coordinator together with the workers, and deleted their folders.

**Fix.** The workers stop first, and each waits for a trace that it is still checking. The coordinator then takes whatever lies in their outboxes.

**Test.** `test_a_failure_that_its_worker_is_still_checking_when_the_night_ends_is_kept`.

**After SIGKILL or a second Ctrl-C,** the folder keeps a link to the workers' temporary folder, and the next command takes what lies in those outboxes (`test_the_next_command_takes_a_trace_that_a_killed_one_had_in_an_outbox`). An independent attempt to break that fix showed that a second Ctrl-C still removed the temporary folder. It now stays while it holds a trace (`test_a_second_ctrl_c_deletes_no_trace_that_lies_in_an_outbox`).
