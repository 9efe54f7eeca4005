# Two complaints that differ only in a path are one crash, after a caught exception

**This bug is open.**

**How it showed.** A recording died of "cannot load /etc/ctl/routes", and its certified result of "cannot load /var/lib/leases".

**Found by.** An independent check of [a fix](bug-a-random-name-made-one-crash-many.md).

**Cause.** After any fresh report, a last line with a path may differ in one word, since it often says where a process has left its state. The fix that brought this in stays, because without it a crash with such a line never came back at all.

**Fix.** None has been tried yet. The rule should hold only if the report is what ended the process.

**Test.** `test_and_so_does_another_path_in_a_complaint_after_a_caught_exception`, which is expected to fail.
