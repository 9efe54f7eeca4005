# A store's removal could leave blobs with two copies

**How it showed.** By reading. An upload that the leaving store had accepted could land after its last listing, and still count as one of three copies. A silent store was called removed as soon as the others had one copy of each blob.

**Found by.** The project's own journal.

**Cause.** A store refused uploads only as they began. The command checked the copies only before it changed the record, and only for a store that answered.

**Fix.** A leaving store also refuses an upload as it ends, so the sender saves it elsewhere. After the record has changed, the command waits until every blob has three copies on the stores that stay.

**Test.** In `tests/farm/operate/test_store_removal.py`, `test_an_upload_that_ends_after_a_store_was_told_to_leave_does_not_count` and `test_a_dead_store_goes_unless_it_may_have_an_only_copy`.

**Cost.** The removal of a dead store lasts until its copies have been made again. Every removal lists the blobs twice more.
