# One team's duplicates hold up another team's failures

**How it showed.** On five workers, a team of weight 1 had 50 duplicates waiting. A team of weight 20 then found 14 failures of a muted bug, and none was checked or sampled within 60 s. Without the first team's failures, all had ended after 41 s. Each case was run once. Such a wait can probably leave a night unjudged, which was not shown by itself. This breaks promises J44 and B9.

**Found by.** An independent check of a farm with several teams at f96ff87e.

**Cause.** `room_for_checks` and `room_for_samples` in `coordinator/admission.py` count over all teams, and the places go to the oldest failures. Those then run at their own team's small share.

**What was tried.** Nothing, for lack of time. What is left to try is to deal these places by team, as `admit` does the others.

**Test.** None yet.
