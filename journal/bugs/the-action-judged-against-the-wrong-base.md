# The Action judged a change against the wrong base

**Found by.** Independent checks of the clients and of the nights at 8211b88c.

**How it showed.** The Action passed a change that brought a crash into a sound branch, and failed harmless changes: for a bug that the branch had got since, for a bug that was fixed only on somebody's unmerged branch, and when the project's Makefile had a variable called `TARGET`.

**Cause.** The event's `base.sha` may be an earlier commit than the one into which GitHub has merged the change. `regress` took every bug that any build had passed. The Action's inputs reached the builds of earlier commits as variables.

**Fix.** The base is the first parent of GitHub's merge, or for another checkout the point where it left the base branch. `regress` holds a fix that was never closed only against builds that are shown to have it. The inputs have the prefix `WINNOW_ACTION_`.

**Test.** `test_a_change_is_judged_against_the_commit_that_it_was_merged_into`, `test_the_builds_of_earlier_commits_get_the_workflows_own_variables` and `test_regress_holds_a_fix_that_was_never_closed_only_against_builds_that_have_it`. Nothing ran on GitHub itself.

**Cost.** A fix that was checked with uncommitted changes is guarded by `regress` only once a night has closed it.
