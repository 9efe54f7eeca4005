# A log that was overwritten in place was not read

**How it showed.** A restarted toy opened its log file without emptying it, and wrote from its start. Winnow saw none of the new lines until they reached past the old ones.

**Found by.** An independent check of [a fix](a-log-that-was-filled-anew-lost-its-first-lines.md).

**Cause.** A file was read again only if it had been emptied, shortened or replaced.

**Fix.** Winnow keeps the first 64 KiB that it has read, and compares them with the file at each look. It takes each line that has changed for a new one. It does not read the whole file again, since the lines of an earlier life would then count twice.

**Test.** `tests/testbed/processes/test_log_files.py::test_a_log_that_is_overwritten_in_place_gives_its_new_lines_and_no_old_one`.

**Cost.** One more read, of up to 64 KiB, for each look at a log file.

**The file alone was not enough.** A line that is written over the very same text changes only the file's time. So does `touch`, which start scripts often run, and to read the file again after that would take an old `ready` line for a new one.
inotify tells a write from a touch, but not where it went. To empty the log at a restart, or to put a mark at its end, would be exact, but changes a file that the controller or an invariant may read.
So Winnow asks the kernel for the offset of each descriptor that writes to the file without appending, and reads again what that has passed over, at any depth. A first version took a descriptor that had only *read* the log for a writer.

**What no look can tell.** A writer that gets past all the old text between two looks, and leaves it as it was, may have skipped it. The run warns of that. One that writes the same text and closes the file between two looks has only touched it, as far as can be seen.

**Past the first 64 KiB.** A writer that changed a later line and closed the file at once had no offset to ask for, and was missed. Winnow now keeps a copy of all that it has read, on disk beyond 16 MiB. To compare all of it at each look would make a long log quadratic. So that is done when either end of the file differs, when the file was modified and has not grown, when its process or the run ends, and otherwise at 16 KiB a look.
