# A blob that had been given up was never looked for again, though a restore had put it back

**How it showed.** Three traces were lost, and given up with `winnow stores --give-up`. A backup's folder still had them, and a restore put them back. When they were lost once more, `winnow stores` called the farm whole, and a backup would not have missed them.

**Found by.** An independent check of a fix.

**Cause.** A blob counted again only once the ledger named it anew, as a submission does. A restore uploads blobs without that.

**Fix.** A restore takes back, in the ledger that it puts in place, the giving up of each blob that it has uploaded, or of which the farm has a copy. Earlier releases read that record in the same way.

At first a damaged copy counted too, such as one that an old disk had brought back. The restore then exited with 0, but later backups exited with 3, and the blob had to be given up again. Now a blob stays given up if the stores say that every copy is damaged.

**Test.** `test_a_blob_that_was_given_up_is_looked_for_again_once_a_restore_has_put_it_back`, and the two tests after it.
