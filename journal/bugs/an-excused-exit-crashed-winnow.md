# An exit on a full disk crashed Winnow if a thread had died first

**How it showed.** `record` ended with status 70.

**Found by.** An independent review of the design at 8c64a323.

**Cause.** All logs shared one slot for what they had shown. The excused exit emptied it while the loop was about to report it. An exception in that slot also hid forbidden lines.

**Fix.** Each process and invariant keeps its first sighting, and an excuse removes only its own.

**Test.** `test_a_process_may_exit_after_a_thread_has_died_of_a_full_disk`, `test_an_excused_exception_hides_no_forbidden_line_and_no_other_death`.
