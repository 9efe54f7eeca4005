# A run in which the controller hung was made again until it passed

**How it showed.** On an idle farm, a campaign ended with "no violation", though the controller went into an endless loop in some of its runs. So did one whose controller started 64 busy processes and hung.

**Found by.** An independent check of a fix.

**Cause.** [The fix for overloaded workers](bug-an-overloaded-worker-failed-a-campaign.md) made a run again whenever its lack of a verdict was not surely the controller's doing. A controller that starves itself looks so. And a loop that one of Winnow's own restarts had ended was taken for a busy spell that had passed.

**Fix.** A single run is made again only if it lacks a verdict for want of CPU, no replica has spun, and there is evidence of trouble from outside: other programs crowded Winnow out. A loop that lasts until a fault cuts a replica off has not passed, so a timed night holds it against the controller too.

The first form of this fix let any pause in a run excuse a loop, as another independent check found.

**Still open.** A timed night puts a run with no verdict down to its machine if there was any trouble in that run, and passes if enough others were clean. The controller's own load can be that trouble. To hold every starved run against the build would fail sound nights on loaded farms, and no finer rule has been tried yet.

**Test.** `tests/farm/worker/test_endless_loops.py` and `tests/farm/worker/test_runaway_controllers.py`. `tests/night/test_runaway_shift.py` is expected to fail.

**Cost.** A sound controller's single run ends with no verdict if the controller was starved and Winnow was not, if a pause spoilt it in another way, or if the disk was full. A trace's summary has the new field `was_held_up`.
