# One flipped bit in a worker's unpacked bundle made a sound build fail its night

**How it showed.** One bit was flipped in one worker's copy of a bundle. That worker ran the damaged copy from then on, and its traces named the sound build. The night exited with 1, and the search took the crash for a rare true bug.

**Found by.** An independent check of the running farm.

**Cause.** The archive was checked as it arrived, but any folder with the bundle's name was trusted.

**Fix.** Unpacking lists the hash of each file, and whether it is executable. A worker reads the files back before a task, and before it hands in a failing trace or reports a run with no verdict. If one differs, it fetches the archive and puts that file back, and no worker of that machine hands in a failure from a task that had begun by then. Such a task fails as the worker's, and is made again.

**Still open.** A worker spends at most 2% of its time on this, so after reading a bundle for a second it trusts it for fifty. Nothing reads back what an `install` command has made, the bundles of a worker with no sandbox, or those of runs on a user's own machine. A controller with no sandbox may write in its bundle, and that looks like damage. An install need not give the same files twice, so it could not be mended under the runs that use it. Neither has been tried.

**Test.** `tests/farm/worker/test_installer.py::test_a_worker_mends_a_bundle_that_its_disk_has_damaged`, `test_a_worker_mends_a_program_that_has_lost_its_executable_bit` and `test_no_worker_of_that_machine_hands_in_a_failure_of_the_damaged_copy`. `test_a_damaged_file_that_an_install_command_made_is_mended_too` is expected to fail.

**Cost.** Unpacking reads each file once more, and a worker spends up to 2% of its time on reading them back. To mend a bundle needs room for a second copy. One that an earlier release has unpacked is fetched once more.
