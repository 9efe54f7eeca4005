# One team's duplicates held up another team's failures

**How it showed.** On five workers, a team of weight 1 had 50 duplicates waiting. A team of weight 20 then found 14 failures of a muted bug, and none was checked or sampled within 60 s. Without the first team's failures, all had ended after 41 s. Each case was run once. Such a wait can probably leave a night unjudged, which was not shown by itself. This broke promises J44 and B9.

**Found by.** An independent check of a farm with several teams at f96ff87e.

**Cause.** `room_for_checks` and `room_for_samples` in `coordinator/admission.py` counted over all teams, and the places went to the oldest failures. Those then ran at their own team's small share.

**Fix.** Each team has those places for itself. The scheduler still gives their tasks only that team's share. A farm with one team behaves as before, and one with many holds up to four more active jobs for each.

**Test.** `test_one_teams_samples_and_checks_hold_up_none_of_anothers` in `tests/farm/coordinator/test_admission.py`.
