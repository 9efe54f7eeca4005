# A new trace was acknowledged without its bundle, once that had been lost

**How it showed.** Every copy of a large build's archive was lost, and given up. A user who had the build then submitted a new trace of it. The farm acknowledged the trace without asking for the archive, so no other machine could fetch or replay it, and `winnow stores` exited with 0. Every later backup exited with 3 for the blob that had been given up.

**Found by.** An independent check of a fix.

**Cause.** The farm took the ledger's mark for proof that it still had the bundle, and wrote that mark only once. Backups did not read what had been given up.

**Fix.** The farm has a bundle only if the ledger says so and a store has a copy. Each upload writes a new mark, so a bundle that was given up is looked for again. The old mark of a lost bundle is withdrawn first, so that one copy from a failed upload does not pass for saved. Backups and restores no longer report what has been given up.

**Test.** In `tests/farm/operate/test_lost_blobs.py`: `test_a_lost_bundle_must_be_sent_again_and_is_then_looked_for_again`, `test_what_a_failed_upload_has_left_of_a_lost_bundle_does_not_pass_for_saved` and `test_a_backup_and_its_restore_report_a_new_loss_but_not_one_that_was_given_up`.

**Cost.** One call to a store for each request that names a bundle. While no store within reach has the bundle, and some store is away, such a request is refused.
