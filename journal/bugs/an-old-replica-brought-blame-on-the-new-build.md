# A replica that was not yet upgraded brought blame on the new build

**How it showed.** After one upgrade, an old replica's own crash made every later build `still-there`.

**Found by.** An independent attempt to break the check of a fix.

**Cause.** The replicas begin as the old build, whichever is checked. The process that fails does not tell whose fault it is, since a new replica can bring an old one down.

**Fix.** Such a trace is then replayed on each build alone, with restarts for upgrades. If only the old one fails, the check is inconclusive and says why.

**Cost.** Up to 14 more replays, when a trace with an upgrade still fails.

**Test.** `test_a_replica_that_is_not_yet_upgraded_brings_no_blame_on_the_new_build`.
