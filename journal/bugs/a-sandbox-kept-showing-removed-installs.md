# After the folder of installs was removed to free its room, the next job failed

**How it showed.** On an idle farm an operator removed the workers' folder of installs, as the documents advise. The next job of a controller with a bundle ended as `failed`, with "No such file or directory".

**Found by.** An independent check of the operator's tools.

**Cause.** The sandboxes of a worker's last job and of its spare child went on showing the removed folder. The worker unpacked the bundle in a new one, and gave each retry to the same child.

**Fix.** A child is replaced if the folder of installs is not the one that it was started with. That folder and its locks are made before each sandbox starts. An independent check of this fix found that to *empty* the folder let the next job see the locks. So the two are now known by a random mark among the locks, and not by an inode. The advice now spares the archives of a machine that records traces.

**Test.** `test_a_job_runs_after_the_folder_of_installs_was_removed_to_free_its_room` and `test_the_locks_stay_hidden_after_the_folder_of_installs_was_emptied`.
