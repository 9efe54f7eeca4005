# A build that crashed, hung or did no work was called fixed

**How it showed.** `winnow fixed` exited with 0 for a build that always died of another bug first, that still leaked to two tenants of three, that had the same crash two seconds later in
another function, that spun or crashed at its start in half of its replays, and that wrote no route at all. Its table showed 14 crashes in 14 as clean.

**Found by.** An independent review of `422eb5c`.

**Cause.** What could not be judged was replaced or excused, and what was left was called good.

**Fix.** A replay counts only if the bug had its chance in it: it was judged, and no other violation cut it short. The table shows every replay as it ended.
The verdict is inconclusive if the new build spoils a replay in a way that the old one does not in twelve, or spoils them more often than chance explains. In a
variant with other timing that goes for a break of the bug's own invariant. A second cause is excused only in the original. And the new build's tables must,
at some settle, deliver 85% of the frames that the old one's did (`fixes/evidence.py`).

**Test.** `tests/fixes/test_broken_builds.py`, and `test_the_new_build_may_go_wrong_only_as_the_old_one_does_and_no_more_often`.

**Cost.** A true fix is inconclusive if it uncovers a second bug of the same invariant that the first had always hidden. Nothing tells that from the first bug in a new guise.
