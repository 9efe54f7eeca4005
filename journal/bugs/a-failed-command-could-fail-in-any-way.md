# A command that had failed in the recording could fail in any way on a new build

**How it showed.** A request crashed the controller, so its client got no answer and exited with 1. On the new build the recorded command could not even start, and the crash was untouched. `winnow fixed` called it fixed.

**Found by.** An independent check of the clients.

**Cause.** A replay on another build has no verdict if an input's command fails, unless that input failed in the recording too. Nothing asked how it failed. A controller that takes a moment to exit makes the very input that crashes it such an input.

**Fix.** The failure is forgiven only if the command ends with the status and the last line of one of its recorded failures, but for paths and numbers, or if it works at some other time in the same replay. An HTTP status that says that the request was never carried out, such as 404, counts as a word. At first every number from 400 to 599 did, which took a process's id for a status, and refused a fix that answers 400. It counts only against the new build: a request that got 503 in the recording may now be refused with 400, just as one that got 500 may.

**What is left.** A broken command that fails in just the recorded words, or that exits with 0 and does nothing, still passes. To forgive no failure at all was weighed. But a sound controller refuses inputs during faults, so that few long recordings would get a verdict. And a fix that refuses the input looks the same from outside: the same status, the same output, and no violation.

**Test.** `tests/fixes/test_handling.py::test_a_command_that_failed_in_the_recording_may_not_fail_in_just_any_way`, `test_another_http_status_is_another_way_of_failing`. `test_nor_may_a_broken_command_fail_in_the_recorded_words` is expected to fail.

**Cost.** A true fix that refuses the input in new words is inconclusive, if the trace has no other use of that command that works. It already was if the old controller exited at once.
