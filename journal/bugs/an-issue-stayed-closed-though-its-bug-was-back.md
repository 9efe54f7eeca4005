# A GitHub issue stayed closed although its bug was back

**How it showed.** By review. A bug was fixed, came back in v1, was fixed again, and came back in v1 once more, as when a fix is taken out twice. Its issue stayed closed as fixed.

**Found by.** Its author, while reading the code for other cases.

**Cause.** So that people have the last word, Winnow made no turn whose comment was anywhere on the issue. The second return had the same comment as the first.

**Fix.** It holds back only if that comment was its own latest one, since only then has a person undone it.

**Test.** `tests/farm/tickets/test_keeping.py::test_an_issue_is_reopened_each_time_that_its_bug_comes_back_in_one_build`
