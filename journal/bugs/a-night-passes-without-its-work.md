# A night was called clean though its runs were not made, or could not have failed

**How it showed.** An independent check got exit status 0 from a night whose workers all died after 1 of 500 runs, from one whose controller flooded in every run but the first, and from one that never started on the topology that was asked for.
A trial of 11 s stood in for the same day's night of 8 hours. A crash within `grace` of a run's last input went unseen, by `winnow check` too.
Review added more. A run whose start-up outlasted its shift was clean with no input at all. A fuzzing process that died took its run with it. And an invariant whose state was never logged passed all night.

**Found by.** An independent review of `422eb5c`.

**Cause.** What could not be judged was dropped, and what was left was called good. The farm's night and `fuzz --keep-going` each had a partial list of checks of its own.

**Fix.** Each run is now counted as clean, as failing, as unfinished by the controller's doing, or as spoilt by the machine. One function, in `farm/night_complaints.py`, says for both commands and for the page whether the evidence is enough.
It compares the runs with `--count`, and the time in which any worker did reported work with the night's length. `--hours` is part of the key.

A replica that was busy for a while and then went on is not held against the controller, since a stalled disk looks the same: that failed a sound toy in a first draft. Its run still has no verdict.

A shift whose worker or coordinator is lost still loses its clean runs. They rest on that worker's word alone until the shift has lasted its time, so they cannot rightly be counted. But such shifts are now counted and shown, and their time counts as idle.
If only the blob with a shift's counts is lost, its runs are taken from its job's record.

**Test.** `tests/farm/test_night_complaints.py`, `tests/night/test_shift.py`, `tests/farm/simulation/test_night_accounts.py`, `tests/cli/farm/test_night_status.py`, `tests/cli/local/test_keep_going.py`,
and `test_check_does_not_say_that_the_invariants_hold_after_a_fault_that_breaks_one`.

**Cost.** A single run that hangs or does not start now fails a night with 3. On the real clock, each run lasts up to `grace` longer.
