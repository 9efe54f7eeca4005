# Two moves that a controller ignores are taken for a race

**How it showed.** A bug ignores moves, and a host moves twice, 50 ms apart. The correct build passes that. 8c64a323 replayed its own recording in 5 of 5, and 6ab5cabb in none. A new recording replays, but has a false note about a race.

**Found by.** An independent attempt to break [another fix](a-move-to-an-unconnected-switch-counted.md).

**Cause.** A move [has raced](two-moves-raced-in-a-result.md) unless a replica has read the one before and has spoken since. This bug never speaks. So each replay is marked, the stored recording is not, and the two differ.

**What was tried.** That other fix had spread the mark to frames that find no route. For a race that is undone. The rest is open, for lack of time. A cure might be not to count a race that the recording's own inputs have too.

**Test.** `test_two_moves_that_a_controller_reads_and_ignores_show_the_bug_that_8c64a323_recorded`. Its second case is expected to fail.
