# The GitHub Action blamed an innocent change if its base had moved on

**How it showed.** A pull request's own head was checked out, and the base had gained a commit since the branch began. An old bug "came in with commit" the fork point, and the job failed.

**Found by.** An independent check of the clients.

**Cause.** A bisection begins at the fork point, and the script compared its answer with the base.

**Fix.** It compares the answer with the fork point.

**Test.** `test_an_old_bug_does_not_fail_a_change_whose_base_has_moved_on`.
