# A leftover file hid that a log had moved

**How it showed.** An image wrote its log at a new path, and still shipped an empty file at the old one. Its forbidden line was never seen, so it passed, and `winnow fixed` called it fixed.

**Found by.** A lead of an independent check of the testbed, reproduced at 6ab5cabb.

**Cause.** One of the `logs` counted as searched if its file existed.

**Fix.** A file that was there before the run's first command counts only once it has changed, or a process of the run has held it open for writing at a settle.

**What failed.** An independent attempt to break that fix wiped a volume, and Winnow's new copy of the file counted as a change. It no longer does.

**Cost.** A correct controller gets no verdict if it ships a log that it opens only to write an error. So its true fix is inconclusive, as an independent attempt to break this fix showed. One run cannot tell that from a leftover, and the fix stays because a false "fixed" is worse. `touch` in `prepare` vouches for the file, and a log that has moved away from such a file still goes unnoticed.

**Test.** `test_a_log_that_came_with_an_image_counts_as_searched_only_if_the_run_uses_it`, `test_a_wipe_does_not_make_a_log_in_an_images_volume_count_as_used`.

**Later.** [A crash is read from its process](../a-crash-is-read-from-its-process.md) has what was done about the rest.
