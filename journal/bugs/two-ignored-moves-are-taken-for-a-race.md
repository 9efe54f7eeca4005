# Two moves that a controller ignores are taken for a race

**How it showed.** A bug ignores moves, and a host moves twice, 50 ms apart. The correct build passes that. 8c64a323 replayed its own recording in 5 of 5, and 6ab5cabb in none. A new recording replays, but has a false note about a race.

**Found by.** An independent attempt to break [another fix](a-move-to-an-unconnected-switch-counted.md).

**Cause.** A move [has raced](two-moves-raced-in-a-result.md) unless a replica has read the one before and has spoken since. This bug never speaks. So each replay is marked, the stored recording is not, and the two differ.

**What was tried.** That other fix had spread the mark to frames that find no route. For a race that is undone. The rest stayed open at 984b4db8.

**Fix.** A race lets the older of two announcements win, so it explains only frames that leave by that announcement's port. This bug sends them to the port from before both moves, and such a witness is no longer marked. A witness that names no port is marked as before.
Not to count any race that the recording's own inputs have too was not built: a replay on a busy machine can lose a race that the recording won, and would then blame a correct build.

**Test.** `test_two_moves_that_a_controller_reads_and_ignores_show_the_bug_that_8c64a323_recorded`.
