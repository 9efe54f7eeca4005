# Another crash was certified if a buffer buried the complaint, or a log file lacked its last newline

**How it showed.** A controller in C was recorded as it died of "fatal: no route to the gateway". Its certified result died of "fatal: the lease went backwards", with no doubt stated.

**Found by.** An independent check of the clients.

**Cause.** There were two. C writes a complaint to `stderr` at once, and flushes `stdout` only as it exits, so thirteen old lines came after the complaint, and only the last twelve were compared.
And the last line of a file under `logs` was never read if it had no newline.

**Fix.** If no fresh report names a crash, as many of its last different lines as fill a buffer of 8 KiB are compared, from 64 to about 500. At first it was always 64, which a full buffer exceeds. A log file's unfinished line is read when its process has exited.

**What is left.** A complaint under more different lines than that is [not seen](a-complaint-was-hidden-by-the-lines-round-it.md), since the answer of every replay carries them. The last case of `test_a_complaint_counts_under_a_full_buffer_of_different_lines` shows it, and is expected to fail. And a buried one does not name the crash in its text or in the list of bugs, which goes by its inputs.

**Test.** The last case of `test_another_complaint_is_another_crash_whatever_stands_round_it`, and `test_a_complaint_that_ends_a_log_file_needs_no_newline` in `tests/minimize/test_same_crash.py`.

**Cost.** With more lines compared, two runs of one such crash more often each have a harmless line of their own, and are then taken for two crashes.
