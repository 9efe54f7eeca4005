# `winnow tickets` filed a bug twice when GitHub dropped its label

**How it showed.** With a token that may not push, one lost answer left a bug with two issues.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** An earlier filing was sought only among the labelled issues.

**Fix.** Before it files, the command reads the issues that have changed since the bug was first seen. If one has the bug's section and no label, it names that issue and files nothing. It does not adopt it, since a stranger could have written it. An independent attempt to break that fix had it name the issue of a bug that had once been merged into this one, so the section must also have been filed for this bug.

**Cost.** One more listing for each issue that is filed.

**Test.** `tests/farm/tickets/test_keeping.py::test_a_bug_is_filed_once_though_its_label_is_dropped_and_the_answer_lost`.
