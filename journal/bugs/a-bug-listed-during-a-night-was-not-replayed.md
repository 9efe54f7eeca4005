# A night passed without replaying a bug that was listed while it ran

**How it showed.** A campaign on another build listed a bug, or brought a fixed one back, during a night. The night passed, though its own build had that bug.

**Found by.** An independent reading of the code.

**Cause.** The farm noted the bugs that no replay had decided only when the night was asked for.

**Fix.** It notes them at the end too. A bug is due if it has been open at any time since the night began. A clean replay covers only the parts that the bug had then, so a later merge, return or road makes it due again. `winnow night` looks for such bugs every 30 s and once after the end, replays them, and repeats its request with what it has found. It records no check of them, since a clean replay on an older build is no fix.

An independent attempt to break the first fix showed that a new road was not replayed, and that the repeated request let a mute acquit a night that had failed. Such a night now gets no further request. A second attempt showed that a road must count also if it is of an old build, and leaves the bug fixed.

**Cost, and what is left.** A night whose command has been stopped is unjudged if such a bug turns up, until the command is run again. If the replays end after the night, the webhook is told "unjudged" first.

**Test.** `test_a_bug_that_opens_during_a_night_must_be_replayed_on_its_build_too`, `test_a_night_replays_a_bug_that_was_listed_while_it_ran`.
