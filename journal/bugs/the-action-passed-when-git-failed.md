# The GitHub Action passed every new bug if git could not read the checkout

**How it showed.** In a checkout with another owner, or with no `.git`, a change that crashed at every link's failure passed, with "the base has too".

**Found by.** An independent check of the clients.

**Cause.** The bisection named no suspect, git named no base, and the script found the two empty answers equal. Likewise it took exit status 1 with no answer at all for failures that the base had, every one.

**Fix.** No suspect means that the failure could not be traced. Status 1 counts as failures only if the answer names some. Both fail the job.

**Test.** `test_a_failure_fails_the_change_if_git_cannot_read_the_checkout` and `test_a_fuzzer_that_dies_with_no_answer_fails_the_change`.
