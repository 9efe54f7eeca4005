# `fuzz --keep-going` threw a failure away when its folder was full

**How it showed.** The disk of `-o` filled up as a failing trace was being saved there. The command said that it could not keep a night in that folder, and exited with 2. It said nothing of the failure, and the trace was gone.

**Found by.** An independent check.

**Cause.** A trace waits in its worker's outbox until the folder has it, and that outbox is in a temporary folder which goes when the command ends. The trace of the first run was only in memory.

**Fix.** Such traces are moved out of the temporary folder, to beside it, and the message names each. It also says how many failures the night's folder has.

**Test.** `test_a_failing_trace_for_which_the_folder_has_no_room_is_kept_elsewhere` in `tests/cli/local/test_keep_going.py`.

**Cost.** Those files stay in the system's folder for temporary files until you move them. The next command does not take them up, so give them to `winnow minimize`.
