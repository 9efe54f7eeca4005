# `fuzz --keep-going` forgot failures that it had never reported

**How it showed.** A command was killed after it had found a failure. The next one in that folder did not list the failure if a commit had changed the build's label, or if a second command had been killed in between. The trace stayed in the folder, but nothing pointed to it.

**Found by.** An independent check of the clients.

**Cause.** Builds were compared with their labels. And a failure counted as unreported only while its job, or that of its night, was open, although the next command closes both before it prints anything.

**Fix.** Builds are compared by their digests. The folder has a list of the failures whose outcomes have been printed, which is written after they have been. Every other failure of the build is listed again.

**Test.** `test_a_killed_nights_failure_is_reported_under_a_new_label_of_its_build` and `test_a_failure_is_reported_once_however_many_nights_were_killed_since` in `tests/cli/local/test_keep_going.py`.

**Cost.** The folder has the new file `reported`. A folder that lacks it lists all the failures of the build once more.
