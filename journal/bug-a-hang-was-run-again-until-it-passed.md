# A run in which the controller hung was made again until it passed

**How it showed.** On an idle farm, a campaign ended with "no violation", though the controller went into an endless loop in some of its runs. So did one whose controller started 64 busy processes and hung.

**Found by.** An independent check of a fix.

**Cause.** [The fix for overloaded workers](bug-an-overloaded-worker-failed-a-campaign.md) made a run again whenever its lack of a verdict was not surely the controller's doing. A controller that starves itself looks so. And a loop that one of Winnow's own restarts had ended was taken for a busy spell that had passed.

**Fix.** A single run is made again only on evidence of trouble from outside: other programs crowded Winnow out, or it was frozen while the controller was not short of CPU. A loop that lasts until a fault cuts a replica off has not passed, so a timed night holds it against the controller too.

**Test.** `tests/farm/worker/test_endless_loops.py` and `tests/farm/worker/test_runaway_controllers.py`.

**Cost.** A sound controller's single run ends with no verdict if the controller was starved and Winnow was not, or if the disk was full. A trace's summary has the new field `was_held_up`.
