# An overload spoilt the second try of a lost run, and there was no third

**How it showed.** A worker died, and the machine that made its run again was short of CPU. Near the end of the fuzzing, a correct build's night was then unjudged for a run that was "not made again". Earlier on, the shift's next run was taken for that one, so the night passed without it.

**Found by.** The simulation, while looking for the cause of that complaint on a busy machine. It was not shown on a real farm.

**Cause.** The debt stayed with its shift, which went on to its next seed or ended.

**Fix.** If an overload spoils the start of such a try, a new shift makes the run once more.

**Cost, and what is left.** One more run for each spoilt try. A night that loses over 15% of its runs to overload is still unjudged.

**Test.** `test_a_lost_run_is_made_once_more_if_an_overload_spoils_its_second_try`.
