# Junk that a workers' machine had written was never removed

**How it showed.** The documents admitted it. A machine whose key was stolen can fill a tenth of each store's free room a day, and revoking it gave none of that back.

**Found by.** The project's own earlier notes.

**Cause.** A store does not record who wrote a blob, and only traces that the ledger names are ever deleted.

**Fix.** `winnow backup --reclaim`, at the third attempt, which is described last.

**The first attempt.** Backups now work out which blobs a ledger names, so a sweep of all the others was considered. It would delete what is promised to stay: the traces of a ledger that was set aside, those submitted after a backup that has been restored, and a finding that its worker has uploaded but not yet handed in. A safe sweep needs each store to record which machine wrote each blob. Even that is not enough: a replay's slim log names the blob of its controller's files only inside itself, so a sweep would have to read every log, or it would delete a part of a certificate.

A dry run of that sweep, on the farm of 8c64a323 that the tests keep, chose 10 of 131 blobs. One was the coordinators' checkpoint. So each blob that the list of names forgets, which now only goes unchecked, would be deleted.

The sweep would also race with an upload of the same bytes. Only a trace has marks in the ledger that order the two. A build, a log or a controller's files could be saved, deleted, and then acknowledged. To rule that out takes a write to the ledger before every upload, and workers have no access to it. So it stayed open: it costs room, within a quota, and the cure could cost data.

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

**The third attempt** looked first for a proof that a blob will never be named.

| Design | Why not |
|---|---|
| Workers upload under a *provisional* generation that the ledger grants each day | It ends the race with the same bytes, and a ledger would delete only under its own grants. But a coordinator can read a pack, pause for longer than the retention, and then name it. And a store finds any generation but 0 only by listing a folder, which every read of a log would pay for |
| A store marks each copy with the one machine that has sent it, and a revoked machine's unnamed copies go | The same pause. Repair also makes unmarked copies of junk that was sent to one store |
| A coordinator promotes a worker's blob before it names it | A further call for each log, in every path that names a blob, and a path that forgets it loses data. A hostile machine hands its junk in as logs |

There is no such proof while a process may pause between saving and naming, unless every name is a write ahead. **So the design that was built destroys nothing.** A backup has a checked copy of every listed blob already. `--reclaim` deletes from the stores only those, and only if two runs a day apart found them unclaimed.

| What must stay | Why it does |
|---|---|
| A trace that is submitted or handed in at any moment | The deletion is a compare-and-set on the trace's marks. It loses to a `Saved`, and a later one saves the next generation |
| A pack | No blob that begins like one is deleted |
| What a ledger acknowledged before a restore or `--go-on` | Whatever is unclaimed at the first run after one stays for good |
| A blob that a new kind of record names, as the checkpoint was | Any 64 hex digits count, anywhere in the ledger or in an archive of its logs. So does the part that a slim log names |
| A log or a build that is named while it is being deleted | **It can leave the stores,** but not the backup. The command backs up again, and puts it back. If the name comes later still, or the command is killed, `winnow stores` says `LOST`, and the next run puts it back |

The last row needs bytes that lay unclaimed for a day, and are named in just those moments. Nothing is moved while the backup lacks anything. One case is not covered: a farm that has lost every ledger and every coordinator's folder, but not its blobs, looks like a new one. If an operator reclaims there, the old traces are then only in that backup.

The costs are that junk takes room in the backup until the operator begins a new one, and that each blob takes a mark in the ledger.

**A loss that the independent check found.** The command first wrote `Deleting` and then `Deleted`, as the retention does. If it was interrupted between the two, the retention finished the deletion weeks later. By then the same bytes could have been acknowledged as a large build, which has no such marks, and nothing put that back. Now the command writes only `Deleted`, before it deletes, and its next run finishes what is left. Test: `test_the_retention_spares_a_build_that_was_sent_again_after_an_interrupted_reclaim`.

**On a real farm** of 24 workers, after a night, its labelling and four searches, 500 blobs of junk were added to 1,140. It moved those and three more, in 17 s with both backups: two logs of replays, and one small compressed blob, which looked like a shift's lesson. `winnow stores` and a new backup then missed nothing. The day's wait was set to 0 for that.

**A second loss that it found.** Nothing keeps two farms from having one bucket and prefix, and a farm that has lost its server leaves its traces there. With two real farms, the command of one deleted the other's acknowledged trace. A mark of ownership in the bucket would not help, since farms of earlier releases write none. So the command refuses a farm with a bucket.

**Tests.** `tests/farm/operate/test_reclaim.py`, on real stores. They replace an expected failure that wanted the retention to delete junk unasked.

**Later,** the rules for packs, buckets and restores were replaced by [proofs](../deleting-only-on-proof.md).
