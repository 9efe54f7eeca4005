# Images shared System V IPC

**How it showed.** Three replicas of a correct image each made a segment with one key. Two of them aborted.

**Found by.** An independent check of single runs at 0a0dabb9. [The first fix](an-images-host-names-led-nowhere.md) was [undone](images-lost-the-shared-clock.md).

**Cause.** The shared clock was a System V segment of the machine's, so an image with its own IPC could not reach it.

**Fix.** A run with images keeps its clock in a file in the run's folder, which every image has at the same path. Each start in an image has its own IPC again. Other runs keep the segment, since without namespaces a program may change its root or its user.

**What failed.** An independent attempt to break that fix had a `ready` command that looks for its process's queue, and never found it. That command now joins the process's IPC: `test_a_ready_command_has_the_ipc_of_its_process_in_an_image`. Another image [deleted the clock's file](an-image-emptied-the-runs-folder.md).

**Cost.** Each program of such a run makes two more system calls as it starts. Two images of one replica can no longer talk by System V IPC, as two containers cannot.

**Test.** `test_a_process_in_an_image_has_its_own_ipc`, with `test_a_process_in_an_image_has_its_idle_time_skipped_and_sees_its_clock_jump`.
