# `winnow tickets --target` skipped a bug that was merged across projects

**How it showed.** A bug of `main` had an issue. Once a smaller result of `release` was merged into it, `--target main` no longer updated that issue.

**Found by.** An independent check of the nights at 6ab5cabb.

**Cause.** The command went by the target of the bug's smallest result.

**Fix.** It asks whether any of the bug's failures is of that target, as the list of bugs does.

**Test.** `test_a_bug_that_was_merged_across_projects_gets_the_issue_of_either`.
