# A moment of a really full disk failed a correct build

**Found by** an independent check of campaigns under faults at 8211b88c.

**How it showed.** Another program filled a worker's disk, and removed its file 15 ms later. The correct Kestrel died of ENOSPC meanwhile, and its campaign failed.

**Cause.** A full disk was only sampled, by the worker four times a second and by the run as it stopped.

**Fix.** A violation is in doubt if a process has logged the system's words for ENOSPC, and no `disk-full` explains them. A replay then settles it, as after any other trouble of the machine. The timekeeper does not stop at writes, and to make it do so would slow every run.

**Test.** `test_a_death_of_a_disk_that_was_really_full_for_a_moment_blames_no_build`.

**What is left.** A program that dies of such a moment without those words, or within `startup` of a `disk-full`, can still be blamed.
