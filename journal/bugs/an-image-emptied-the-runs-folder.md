# An image emptied the run's folder with its /tmp

**How it showed.** A correct image's entry point ran `rm -rf /tmp/*`. Its next start exited with 127 and was called a crash, as at 8c64a323. The run also lost its clock.

**Found by.** An independent attempt to break [the fix of the images' IPC](images-shared-system-v-ipc.md).

**Cause.** The run's folder is mounted in each image at its usual path, which is below /tmp by default. It holds the images' own roots, and now the clock's file.

**Fix.** In an image, an empty folder covers the roots, and the clock's file is a mount point, which cannot be removed. A start in an image no longer passes through `{here}`.

**Still open.** `{here}`, `{topology}` and the state folders are deleted all the same, so an image that needs them can be blamed: `test_an_image_that_empties_its_tmp_keeps_its_state_folder`. They must be writable, and a mount point for each would only keep the empty folders, and break a rename from one to another.

**Test.** `test_an_image_that_empties_its_tmp_keeps_its_files_and_its_clock`.
