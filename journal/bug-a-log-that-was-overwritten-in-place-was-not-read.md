# A log that was overwritten in place was not read (partly open)

**How it showed.** A restarted toy opened its log file without emptying it, and wrote from its start. Winnow saw none of the new lines until they reached past the old ones.

**Found by.** An independent check of [a fix](bug-a-log-that-was-filled-anew-lost-its-first-lines.md).

**Cause.** A file was read again only if it had been emptied, shortened or replaced.

**Fix.** Winnow keeps the first 64 KiB that it has read, and compares them with the file at each look. It takes each line that has changed for a new one. It does not read the whole file again, since the lines of an earlier life would then count twice.

**Test.** `tests/testbed/processes/test_log_files.py::test_a_log_that_is_overwritten_in_place_gives_its_new_lines_and_no_old_one`.

**Cost.** One more read, of up to 64 KiB, for each look at a log file.

**What is still open.** A line that is written over the very same text is not seen, and nor is one that replaces old text past the first 64 KiB. The former changes only the file's time.
So does `touch`, which start scripts often run, and to read the file again after that would take an old `ready` line or an old state for a new one. `test_even_a_line_that_is_written_over_its_like` shows it, and is expected to fail.
