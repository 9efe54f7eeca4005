# One flipped bit in a worker's unpacked bundle made a sound build fail its night

**How it showed.** One bit was flipped in one worker's copy of a bundle. That worker ran the damaged copy from then on, and its traces named the sound build. The night exited with 1, and the search took the crash for a rare true bug.

**Found by.** An independent check of the running farm.

**Cause.** The archive was checked as it arrived, but any folder with the bundle's name was trusted.

**Fix.** Unpacking lists the hash of each file, and whether it is executable. A worker reads the files back before a task, and before it hands in a failing trace or reports a run with no verdict. If one differs, it fetches the archive and puts that file back, and no worker of that machine hands in a failure from a task that had begun by then. Such a task fails as the worker's, and is made again.

What an `install` command has made is now read back in the same way. The command need not give the same files twice, and other runs may be using them, so it is not run again. A compressed copy is made as it ends, and single files are put back from that. Added files are left alone, and so is a file in `__pycache__` that has been written since. A file that is replaced is kept in a folder beside the install, in case somebody had changed it on purpose.
A check of that fix found that a sound install was refused if its copy could not be written, or had a damaged checksum. Both were mended (`test_a_sound_install_is_used_whatever_is_wrong_with_its_copy`).

**Still open.** A worker spends at most 2% of its time on reading back, so after reading for a second it trusts the files for fifty. It may spend a minute of that in advance on fuzzing runs that fail or have no verdict, so only replays and a build that keeps failing are affected. Nothing reads back the files of a worker with no sandbox, those of runs on a user's own machine, or an install that is `writable`. A controller may write in its files there, and that looks like damage. Nor are an install's links read back. An install of an earlier release is trusted as a worker first finds it.

**Test.** `tests/farm/worker/test_installer.py::test_a_worker_mends_a_bundle_that_its_disk_has_damaged`, `test_a_worker_mends_a_program_that_has_lost_its_executable_bit` and `test_no_worker_of_that_machine_hands_in_a_failure_of_the_damaged_copy`. For installs, `test_a_damaged_file_that_an_install_command_made_is_mended_too` and the tests after it, of which `test_a_damaged_install_is_mended_where_there_is_no_sandbox_too` and `test_a_damaged_install_is_mended_before_any_task_of_a_worker_with_a_sandbox` are expected to fail.

**Cost.** Unpacking reads each file once more, and a worker spends up to 2% of its time on reading them back. To mend a bundle needs room for a second copy. One that an earlier release has unpacked is fetched once more.
An install takes the time and the room for its compressed copy, which is left out if under 1 GiB might stay free. A worker undoes a change that was made to an installed file by hand, or by a run outside a sandbox.
