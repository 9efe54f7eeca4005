# A merged bug's issue stayed open

**How it showed.** After `winnow merge`, the merged bug's issue was never closed, if a person had written it or the other bug was in another tracker.

**Found by.** An independent check of the running farm.

**Cause.** Once a bug is merged, only Winnow's label leads to its issue, and a person's issue did not get that. And nothing at all was done for a bug in another tracker.

**Fix.** The label is added with Winnow's section. The issues of the bugs that were merged into one in another tracker are closed as duplicates of its ticket. A person's issue that got its section from an earlier release needs the label by hand.

**Test.** `test_so_is_one_that_a_person_wrote_wherever_the_other_bug_is_kept`.
