# The issues of a renamed repository were no longer kept

**How it showed.** After its repository had been renamed, `winnow tickets` said "no change" and exited with 0, although a bug whose issue was closed had come back.

**Found by.** An independent check of the clients.

**Cause.** A bug's ticket has the repository's old name, and so was taken for one in another tracker.

**Fix.** A repository keeps its issues' numbers when it is renamed or moved. So a ticket under another name is taken for this repository's issue of that number, if that issue has the bug's own marker.

**Test.** `test_an_issue_is_kept_after_its_repository_has_been_renamed`.

**Cost.** One more call to GitHub for each bug that is linked to an issue of another repository.
