# One bug with no result stopped `winnow tickets` for all

**How it showed.** By review. A failure that was never certified was split off as a bug. From then on the command ended with "job ... has no result", and no later bug's issue was filed, closed or reopened.

**Found by.** Its author, while reading the code for other cases.

**Cause.** The text of an issue was always made from the bug's result.

**Fix.** Such a bug is described by its symptom.

**Test.** `tests/farm/tickets/test_command.py::test_a_bug_with_no_result_is_filed_with_its_symptom`
