# Junk that a workers' machine has written is never removed

**How it showed.** The documents admit it. A machine whose key was stolen can fill a tenth of each store's free room a day, and revoking it gives none of that back.

**Found by.** The project's own earlier notes.

**Cause.** A store does not record who wrote a blob, and only traces that the ledger names are ever deleted.

**Fix.** None yet. Backups now work out which blobs a ledger names, so a sweep of all the others was considered. It would delete what is promised to stay: the traces of a ledger that was set aside, those submitted after a backup that has been restored, and a finding that its worker has uploaded but not yet handed in. A safe sweep needs each store to record which machine wrote each blob. Even that is not enough: a replay's slim log names the blob of its controller's files only inside itself, so a sweep would have to read every log, or it would delete a part of a certificate.

A dry run of that sweep, on the farm of 8c64a323 that the tests keep, chose 10 of 131 blobs. One was the coordinators' checkpoint. So each blob that the list of names forgets, which now only goes unchecked, would be deleted.

The sweep would also race with an upload of the same bytes. Only a trace has marks in the ledger that order the two. A build, a log or a controller's files could be saved, deleted, and then acknowledged. To rule that out takes a write to the ledger before every upload, and workers have no access to it. So this stays open: it costs room, within a quota, and the cure could cost data.

**A second attempt** looked for a design with a full safety argument. The best gives each unnamed blob a trace's mark, dated when it is found, so that the retention deletes it. A blob would go only if no record named it then, none does a whole retention later, no store has been sent it in between, and the ledger was not taken back in between.

| What must stay | Does it? |
|---|---|
| A trace that is submitted at any moment, however long its coordinator pauses | Yes. Its mark and the deletion's are ordered, and the loser saves the next generation |
| A trace of a ledger that was set aside or restored over | For a whole retention after that, which is what the operator has asked of any trace |
| The results and logs of such a ledger | No. They are kept for good today |
| A pack of traces that a worker uploaded, and hands in after a longer absence than the retention | No. The coordinator can read it, the sweep delete it, and the coordinator then acknowledge it. Logs and builds have the same race |
| A blob that a new kind of record names, if `named_blobs.py` has not been told | No. Today such a slip only leaves it unchecked |

The fourth needs every path that names a blob to write a mark first, which adds a write to the ledger for each replay's log. The fifth cannot be excluded by any test of today's records.
`bench/alternatives/junk_sweep.py` is a dry run over the simulated tests. In the four tests of replay jobs that it was run on, two machines die in three, and it chose 55 of the 498 blobs that workers had saved and none of the 53 submitted traces. It was not run on nights or on a real farm. We did not adopt the sweep.

**Uploads that break off** leave nothing on a store: the draft in `blobs/arriving/` goes when the upload ends, or at the next start. A bucket needs the lifecycle rule that the manual names.

**Test.** `tests/farm/records/test_trace_registry.py::test_junk_that_a_worker_has_written_goes_with_the_retention`, which is expected to fail.
