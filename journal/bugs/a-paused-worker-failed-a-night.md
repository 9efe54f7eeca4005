# A pause of one worker's machine made a sound build's night exit with 1

**How it showed.** A controller exits if it cannot renew its lease for 2 s. One worker's machine was paused for 3 s. The search of that trace never reproduced the crash, and the night still exited with 1. Only the trace itself said that Winnow had been frozen.

**Found by.** An independent check of the running farm.

**Cause.** Nothing on the farm read a trace's own doubt. Any failure with no result, and unlike all results, failed the night.

**Fix.** A job notes its trace's doubt. The trace and its job are kept, and searched as ever. If all the failures of an unsorted entry are in doubt, and no replay has failed, the list of bugs says so, and the night exits with 3.
It passes only if their machines stood still, their searches have tried the whole trace in vain, no replay had any violation, and at least as many runs were clean. The search says so in a field of its own.
The first fix went by the words of the search's reason alone. That passed a build which crashed in every run and replay, with a random word in its last line, as an independent check found. The reason now tells of such a replay too (`test_a_search_with_no_hit_tells_of_another_violation_though_later_replays_were_clean`).

**Test.** `test_a_failure_that_only_a_pause_of_its_machine_brought_about_fails_no_night`, `test_a_failure_that_a_pause_of_its_machine_has_caused_excuses_no_other`, and `tests/farm/simulation/test_doubtful_failures.py`, whose last two tests are expected to fail.

**Cost.** Two cases are still open, since their traces and replays are the same for a sound controller and for a faulty one. A true bug passes a night or a campaign if it never replays, and shows only in a few runs that were frozen.
And a sound controller's failure on a machine that was only short of CPU is not excused, since on a loaded farm that would excuse every bug that seldom replays. Its night exits with 3, and its campaign reports the violation with the doubt.

To fuzz the same seed again on a calm machine would settle neither. A replay already repeats the run more closely than its seed does, so a bug that never replays will hardly come again, and a clean second run is what both controllers give. To let that run count in place of one that failed, and never in place of a clean one, would turn the false alarm into a false pass.
