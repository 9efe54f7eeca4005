# Nobody checked an archive of evidence, and a job offered two

**How it showed.** By reading: the machine that checks a replay's log took any bytes as its evidence, and developers unpack that on their own machines. One job also gave two different archives at different times.

**Found by.** An independent check of reclaiming and upgrades, and the list of known bugs at 8211b88c.

**Cause.** The archive was taken for the controller's own output, which cannot be checked. But its form is Winnow's. And a job offered the hit with the lowest number, which may end after another.

**Fix.** The second machine rejects a log whose archive has anything but plain files under `evidence/`, with no special mode. A job offers the hit that ended first.

What the files contain stays one machine's word. A second replay of a nondeterministic controller gives other cores and logs, so there is nothing to compare them with. No verdict rests on them, and the manual says how to open them without running anything.

**Test.** `tests/farm/test_evidence.py::test_an_archive_that_would_unpack_to_more_than_plain_files_is_rejected`, and `test_a_job_goes_on_offering_the_evidence_that_it_offered_first`.
