# Two complaints that differ only in a path were one crash, after a caught exception

**How it showed.** A recording died of "cannot load /etc/ctl/routes", and its certified result of "cannot load /var/lib/leases".

**Found by.** An independent check of [a fix](a-random-name-made-one-crash-many.md).

**Cause.** After any fresh report, a last line with a path could differ in any one word, since it often says where a process has left its state. So "cannot read" and "cannot send" the same file were one crash too.

**Fix.** Such a line may now differ only in what `mkstemp` and its like make up: six letters or more after the stem of a name, as many in the one as in the other. The folder, the stem and the other words must agree.
A line that is marked as harmless may still differ in one word, but it must be so marked in both logs. So a trace that was recorded under the old rule is held to the new one.

We first meant to ask whether the report had ended the process. A log does not say that: Python prints the same for an exception that a main loop catches as for one that nothing does.
Nor can the differences between two replays of one trace serve, since a trace with a race may truly crash in two ways, and `winnow verify` runs nothing.

**What is left.** "/etc/old-routes" and "/etc/old-leases" have the very shape of two temporary files. That case is [still open](a-complaint-was-hidden-by-the-lines-round-it.md).

**Test.** `test_another_path_in_a_complaint_after_a_caught_exception_makes_another_crash` and the two after it, in `tests/testbed/processes/test_crash.py`.

**Cost.** A file whose random name has no stem, or fewer than six letters, and never a digit, again makes one crash many if an unmarked last line names it.
