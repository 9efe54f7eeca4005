# Some known failures of a renamed controller were skipped in silence

**How it showed.** A night under a new name called an old name's bug gone, though another failure that was listed under that bug still failed. And `winnow regress` exited with 0, and said nothing, if its time ran out before it had tried the bugs of other names.

**Found by.** Its author, while reading the code for other cases.

**Cause.** A night records nothing of another name's bug, and so returned before the step that replays the other failures and splits them off. `regress` tried other names last, and dropped what it had no time for.

**Fix.** The night replays those failures too, and says "still there" if one fails. It still changes nothing in the list of bugs. `regress` tries other names before it glances at the originals, and calls a bug inconclusive if no time is left for it.

**Test.** `test_a_night_under_a_new_name_replays_the_other_failures_too_and_records_nothing`, and `test_nor_once_the_farm_has_a_failure_under_the_new_name`.

**Cost.** Each night under the new name replays all the failures of such a bug, until `winnow fixed` has recorded the fix. `regress` of a second compiled controller exits with 4 if its time runs out.
