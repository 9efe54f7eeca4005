# Two exits with different plain complaints were taken for one crash

**How it showed.** A toy was recorded as it ended with `sys.exit("no route to switch 7")`. A replay in which it ended with "the lease went backwards" counted as having reproduced that, and would have counted in a certificate.
Go's `log.Fatal` and C's `errx` end a program in the same way.

**Found by.** Its author, while reading the code for other cases.

**Cause.** [A crash is known by its last reports](different-crashes-were-taken-for-one.md), and a report needs a stack or a word such as "fatal". Without one, only the exit status was left.

**Fix.** If a process exits by itself with no fresh report, its last line is kept, unless that is from before the latest inputs or has come before in its log. Two crashes with different such lines are not the same.
A plain line may also be last by chance, so a crash that has none is still the same as one that has. Two deaths that print nothing, with one status or signal, cannot be told apart.

That rule was later [made more general](a-complaint-was-hidden-by-the-lines-round-it.md).

**Test.** `test_an_exit_with_another_plain_complaint_is_not_the_recorded_crash` in `tests/minimize/test_same_crash.py`, and two in `tests/testbed/processes/test_crash.py`.

**Cost.** A crash's `last_words` have new fields, which older traces lack. A controller that exits in silence, after a line that is new and differs from run to run, is missed more often.
