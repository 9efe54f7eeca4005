# One machine's word could bring a fixed bug back

**How it showed.** The documents admitted it. One replay with a well forged log made a check say `still-there`, and so reopened a fixed bug or failed a merge.

**Found by.** The project's own earlier notes.

**Cause.** One hit proves that a bug is there, and no check can tell a well forged log from a true one.

**Fix.** While all the hits on a build are one machine's, the check asks for 3 and then for 30 more replays. If other machines miss 18 times and never hit, the verdict is `inconclusive`, and says why.
The hit is never dropped. A bug that is very rare, or that shows on one machine only, looks just the same, and must not be called fixed.

A coordinator also read whole whatever blob a worker named as a campaign's counts. It now looks at the size first.

One machine could also [make a new bug a duplicate](a-false-first-diagnosis-hid-a-new-bug.md).

**Test.** `tests/farm/test_second_witness.py`, `test_a_coordinator_reads_no_large_file_that_a_worker_names_as_its_counts`.

**Cost.** Three more replays for a bug that is still there, on a farm of several machines. A true bug that comes back once in ten replays is called `inconclusive` in about one check in ten, where it used to be `still-there`.
