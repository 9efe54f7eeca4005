# A merged bug's issue stayed open

**How it showed.** After `winnow merge`, the merged bug's issue was never closed, if a person had written it or the other bug was in another tracker.

**Found by.** An independent check of the running farm.

**Cause.** Once a bug is merged, only Winnow's label led to its issue, and a person's issue does not have that. And nothing at all was done for a bug in another tracker.

**Fix.** A bug names the tickets of those that were merged into it. The issues of the bugs that were merged into one in another tracker are closed as duplicates of its ticket. At first a person's issue was given the label instead. An independent check showed that this closed an issue which had only been linked by mistake.

**Test.** `test_a_merged_bugs_issue_that_a_person_wrote_is_closed_as_a_duplicate`, `test_an_issue_that_was_only_linked_by_mistake_stays_open`.
