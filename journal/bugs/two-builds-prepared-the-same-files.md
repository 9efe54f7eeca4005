# Two builds prepared the same files

**How it showed.** A true fix could not start if its `prepare` unpacked a carried file with `gunzip`, which said that the file "has 1 other link". A line that `prepare` added to a carried file was added twice.

**Found by.** An independent check of [a fix](a-checker-was-built-from-the-new-source.md).

**Cause.** The files that both builds have were linked into the recorded build's folder before anything ran.

**Fix.** They are linked when a recorded invariant, or `members`, is first run. They are parted again for each later `prepare`, as after a wipe. In between they have two links.

**Test.** `test_each_builds_prepare_has_its_files_to_itself`, and the one after it.
