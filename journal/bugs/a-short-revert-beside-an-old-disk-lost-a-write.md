# A short revert beside an old disk lost a write

**Found by** the model, and listed as a limit until 8211b88c.

**How it showed.** Four stores acknowledged a write while two were cut off. One of the four was reverted by under 5 s, another restarted with an old disk, and the last two were lost as the cut healed. The farm went on without the write.
The plot `revert-beside-an-old-disk` shows it on the unchanged programs of 8211b88c: with reverts of 2.0 and 2.5 s, a job's status went back from version 5 to 4, and two attempts were started twice.

**Cause.** Two quorums of four share two stores, and both had forgotten the write. Only one of them knew that it might have.

**Fix.** A write waits for five stores. Four answer alone only once each has known for 5 s which two are left out, and a store that knows this makes no quorum with those two and a store in doubt. [The decision](../what-four-of-six-cannot-bear.md#a-fifth-acknowledgement) has the design.

**Tests.** `test_a_short_revert_beside_an_old_disk_loses_nothing_to_two_laggards`, `test_four_stores_answer_alone_only_once_no_unnoticed_revert_can_hide_that_from_them`, `test_every_coordinator_keeps_its_jobs_and_its_place_through_the_pause`, the model's `A_SHORT_REVERT`, and that plot.

**Cost.** The loss of a second store pauses the ledger for 5 to 8 s, and the farm waits in the one harmless history that looks like this one. Two stores that are reverted together, both unnoticed, can still lose a write.
