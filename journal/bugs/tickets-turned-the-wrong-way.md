# `winnow tickets` left an issue closed, overruled a person, or changed another's issue

**How it showed.** Against the stand-in for GitHub, in seven ways:

- Winnow reopened an issue, a pull request closed it, and the fix was taken out again. The issue stayed closed. So it did if the command had been cut off between closing an issue and commenting on it.
- A person wrote "This is the same bug as #7" and closed an issue as not planned. Winnow reopened it, saying that a merge had been undone.
- The comment on a duplicate's closing got no answer. When the merge was undone, its issue stayed closed for good.
- What a person wrote in an issue while the command ran was overwritten.
- A bug came back in an old build, and the comment named the newest build that had ever shown it.
- A bug's ticket was issue 1 of a repository with the same name on another host. Winnow closed issue 1 on GitHub.
- One result that could not be fetched ended the command, so no later bug got its issue.

**Found by.** Its author, while reading the code for other cases. An independent check of the clients.

**Cause.** Winnow knew its own comments, and whether it had already told some news, by their words alone, and a comment was its only memory of a turn. It read all issues once, at its start. A link was matched without its host. Only GitHub's errors were caught for each bug.

**Fix.** The call that closes or reopens an issue also writes a hidden marker into its text, which says what the turn was and which fix it follows. Each issue is read again just before it is changed. A reopening names the build of the return. A link must have the issue's host. A bug whose result is gone gets an error in its row, and the command exits with 3.

**Test.** The last six tests of `tests/farm/tickets/test_keeping.py`, and `test_a_result_that_cannot_be_fetched_holds_up_no_other_bug`.

**Cost.** A run makes two more calls for each bug. GitHub has no conditional write, so an edit in the moment between the reading and the writing can still be lost. After a pause for its rate limit, the issue is read again: `test_what_a_person_writes_during_a_pause_for_the_rate_limit_is_kept`.
Turns from before have no marker. So Winnow may repeat once a turn that a person had undone, and does not reopen an issue that it had closed for a merge.
