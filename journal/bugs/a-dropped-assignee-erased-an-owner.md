# `winnow tickets` erased an owner whom GitHub had dropped

**How it showed.** With a token that may not push, a bug had no owner after two runs that exited with 0.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** The owner was noted as agreed by the call that asked for the assignee. The next run took the missing assignee for a person's change.

**Fix.** The assignee is set by a call of its own, whose answer is checked. An independent attempt to break that fix lost this answer, and a person's later assignee was then undone. So the call also notes in the issue whom it asks for, and who was assigned before.

**Test.** `tests/farm/tickets/test_keeping.py::test_a_bug_keeps_an_owner_whom_github_drops_in_silence`.

**Cost.** One more write and read for each change of owner.
