# Winnow's own outputs joined the build

**How it showed.** With `files = ["."]`, a second `fuzz --keep-going` did not list the failures that the first had left.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** The night's folder lay in the target's, so each command saw a new build. Any trace that was saved there did the same.

**Fix.** A target's globs leave out traces, and a folder that Winnow has made for such a night. A JUnit file or a search's work folder there still makes a new build.

**Test.** `tests/cli/local/test_keep_going.py::test_what_winnow_writes_in_a_targets_folder_makes_no_new_build`.
