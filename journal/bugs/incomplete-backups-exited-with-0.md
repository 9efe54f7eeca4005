# A backup or a restore that lacked blobs exited with 0

**How it showed.** A restore from a folder that lacked 3 of its 4 traces said nothing of them. Nor did a backup of a farm that had lost a trace, or whose only copies were on silent stores. A night that was backed up as it ran came back with no runs, since it had deleted the book that the copied ledger named. And with one store down, a backup failed whenever a listed blob was deleted meanwhile.

**Found by.** An independent review of `422eb5c`.

**Cause.** Both commands went by what was listed, and never asked what the ledger names. A blob that had gone was taken to be unwanted.

**Fix.** `operate/named_blobs.py` reads from the ledger, and from archived histories, every blob that the farm needs. A backup fetches those first, and a night's books before the rest. If one has gone, it brings its copy of the ledger up to date and goes on from that. What is still named and has no copy is reported, with exit status 3. While a store is silent, a listing decides whether a blob has gone.

**Test.** The tests of `tests/farm/operate/test_backup_faults.py`, from `test_a_restore_names_the_traces_that_its_backup_lacks` on.

**Cost.** One more reading of the ledger and of each archived history.
