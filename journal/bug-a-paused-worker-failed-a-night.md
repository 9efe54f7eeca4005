# A pause of one worker's machine made a sound build's night exit with 1

**How it showed.** A controller exits if it cannot renew its lease for 2 s. One worker's machine was paused for 3 s. The search of that trace never reproduced the crash, and the night still exited with 1. Only the trace itself said that Winnow had been frozen.

**Found by.** An independent check of the running farm.

**Cause.** Nothing on the farm read a trace's own doubt. Any failure with no result, and unlike all results, failed the night.

**Fix.** A job notes that its machine stood still during the recording. The trace and its job are kept, and searched as ever. If all the failures of an unsorted entry are such, and no replay has brought one back, the list of bugs says so.
The night then passes if their searches have tried the whole trace in vain, and otherwise exits with 3. A failure that keeps coming back, or one with no pause, makes it exit with 1 as before.

**Test.** `test_a_failure_that_only_a_pause_of_its_machine_brought_about_fails_no_night`, and `test_a_failure_that_a_pause_of_its_machine_has_caused_excuses_no_other`.

That fix at first blamed the pause even if the replays had ended in another violation, so a build that crashed every time passed its night. An independent check found that. The search's reason now tells of such a replay of the whole trace, and the pause is then no excuse. `test_a_search_with_no_hit_tells_of_another_violation_though_later_replays_were_clean` shows the first, and a case of the second test above the other.

**Cost.** A true bug passes a night if it never replays, and shows only in runs that were frozen. A failure on a machine that was only short of CPU still fails the night, since on a loaded farm that would excuse every bug that seldom replays. A single campaign still reports the violation that it saw.
