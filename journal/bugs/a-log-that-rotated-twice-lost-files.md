# A log that rotated twice between two looks lost whole files

**How it showed.** A forbidden line among 5 MB of output was missed in 9 of 12 runs.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Winnow went from the file that it had open to the one that now had the name.

**Fix.** It first reads the unread files that are named like rotations of the log. If the open file has been deleted meanwhile, more may have been, and the run has no verdict. Files that are compressed or moved to another folder so soon were still missed, [until later](a-compressed-log-was-not-read.md). inotify would name them all, but a user has only 128 instances.

**Test.** `test_a_log_that_rotates_often_between_two_looks_is_read_whole_or_known_not_to_be`.

**What failed.** An independent attempt to break that fix found that a rotated file which came with the build was read, and that a wipe passed for lost lines. Both are fixed: `test_neither_an_old_rotated_file_nor_a_wipe_counts_against_a_log`.
