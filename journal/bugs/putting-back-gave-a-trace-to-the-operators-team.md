# Putting a lost trace back gave it to the operator's team

**How it showed.** An operator put a team's lost trace back from a backup, as `winnow stores` says. Every reader of the team `default` could then download it, with the controller's code inside.

**Found by.** An independent check of putting files back.

**Cause.** `winnow submit` tried an ordinary submission first, and that records the token's team as an owner.

**Fix.** With `--no-minimize` and an operator's token, a file of a backup is always put back, which gives no team a right. A trace that the farm has deleted, or has never had, is acknowledged in the name of no team, so that `--reclaim` leaves it.

**Test.** `tests/farm/frontend/api/test_putting_back.py`.

**Cost.** A team that wants such a trace as its own submits it with its own token. The retention leaves a trace that was acknowledged for no team.
