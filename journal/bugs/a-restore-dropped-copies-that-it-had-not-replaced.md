# A restore dropped copies that it had not replaced

**How it showed.** A backup's file changed while `winnow restore --replace` read it, as on a failing medium or under a `cp` that refreshes the folder. The restore deleted the farm's three sound copies of that trace, and exited with 0. And a farm on a bucket whose keys may not delete could not be restored at all.

**Found by.** An independent check of [a fix](a-second-restore-is-in-reach-of-an-old-tombstone.md).

**Cause.** The restore hashed the file to check it, and the upload hashed it again and saved it under whatever id it got then. The earlier copies were dropped by the file's name. A failure to drop them ended the restore, though it costs only room.

**Fix.** One call, `put_in_place_of`, now does both, and there is no other way to drop a spare copy. It uploads under the id that is wanted, against which every store checks the bytes, and drops only other generations of the key that was acknowledged. A copy that cannot be dropped stays, and is written anew in case it was damaged.

**Test.** `test_a_restore_keeps_the_farms_copies_if_the_backups_file_changes_as_it_is_read`, `test_no_copy_is_dropped_for_a_blob_that_was_not_saved_in_its_place` and `test_a_blob_can_be_restored_to_a_bucket_that_refuses_deletions`.

**Cost.** A bucket that refuses deletions gets each restored blob twice, and one more copy at each further restore.
