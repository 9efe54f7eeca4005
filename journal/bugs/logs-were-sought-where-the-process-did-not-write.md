# Logs were sought where the process did not write

**How it showed.** A thread's death passed if a link in a bundle or an image led to its log, or if the path was mistyped. Old lines that came with a bundle failed a correct controller.

**Found by.** An independent review of the design at 8c64a323. An independent check of images and routers at 8c64a323.

**Cause.** A log's path was mapped by its text into the overlay's upper folder, which has neither the build's links nor its files. Only `never` missed a log that was never made.

**Fix.** A log is opened through the run's own mounts, and its links are followed as the process follows them. A log that is never made takes the verdict from `exception` too.

**Test.** `test_a_log_behind_a_link_in_a_bundle_is_read_without_its_old_lines`, `test_a_log_in_an_image_is_read_through_a_link`, and `test_a_run_has_no_verdict_if_a_log_that_may_hold_exceptions_is_never_made`.
