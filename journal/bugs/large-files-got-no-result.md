# A target with large files never got a result

**How it showed.** With 45 MiB of files that do not compress, as a jar does not, the search certified 5 of 5 and then failed with "attachments would be too large", on one machine and on a farm.

**Found by.** An independent review of `422eb5c`.

**Cause.** Each of the eight or more logs in a result had its own copy of the target's files, and a trace file holds 256 MiB at most.

**Fix.** If the files exceed 1 MiB, the attached logs are stored without them, once they have been found equal to the result's. `attached_log` puts the result's copy back.

**Test.** `tests/minimize/test_large_files.py`.

**Cost.** An earlier version of Winnow replays such a result, but cannot verify it.
