# Commands for a copy of a farm acted on the original

**How it showed.** An operator copied a local farm's folder to rehearse a restore, while the farm ran. `winnow up` said that the copy was up, though its nodes had died of taken ports. `winnow restore --dir COPY --replace` then dropped the original's acknowledged jobs.

**Found by.** An independent check of the operator's tools.

**Cause.** A copy has the same ports and secrets, and whoever answered on them was taken for the folder's own nodes.

**Fix.** `winnow up`, `winnow down`, and every command that reaches the stores through `--dir`, first looks for a running store of another folder with the same addresses. If there is one, it refuses, and names that folder.

**Test.** `test_a_copy_of_a_running_farm_is_not_taken_for_it`.
