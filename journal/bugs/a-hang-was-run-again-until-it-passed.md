# A run in which the controller hung was made again until it passed

**How it showed.** On an idle farm, a campaign ended with "no violation", though the controller went into an endless loop in some of its runs. So did one whose controller started 64 busy processes and hung.

**Found by.** An independent check of a fix.

**Cause.** [The fix for overloaded workers](an-overloaded-worker-failed-a-campaign.md) made a run again whenever its lack of a verdict was not surely the controller's doing. A controller that starves itself looks so. And a loop that one of Winnow's own restarts had ended was taken for a busy spell that had passed.

**Fix.** A single run is made again only if it lacks a verdict for want of CPU, no replica has spun, and there is evidence of trouble from outside: other programs crowded Winnow out. A loop that lasts until a fault cuts a replica off has not passed, so a timed night holds it against the controller too.

The first form of this fix let any pause in a run excuse a loop, as another independent check found.

A timed night still put a run with no verdict down to its machine if there was any trouble in that run, even the controller's own load. Now a fuzzing run that has lost its verdict waits, at its end and before each fault that would end a hang, until every replica has been seen asleep and has read a probe. It counts only what a replica has really had: the CPU time that it used, and the time in which the controller slept. If that reaches four times `grace` plus `warmup`, the replica hangs, and no trouble excuses the run.

An independent check found two mistakes in that. The CPU time of a pool's workers was summed, so a sound replica with four of them was said to hang on a loaded machine. It is now divided by the number of threads that are awake, up to the number of cores that they may use.
And a deadlocked replica whose listener's queue had filled up had no connection to be probed on, and so was not suspected. A replica that listens but lets no switch connect now is, unless it is a standby.

Beside a replica that always polls in a loop, the controller never slept, so a deadlocked replica never had its time, and was excused after two minutes. Its sleep now counts as far as each such replica has had a core meanwhile.

**Still open.** A troubled machine still excuses a hang from before the controller listens or is ready, since `startup` is measured on the wall. So it does a replica that goes on reading, if its loop sleeps now and then or has under half a core, since timers alone can keep a starved replica busy. And so it does a replica that has not had its time after two minutes. To hold every such run against the build would fail sound nights on loaded farms.

**Test.** `tests/farm/worker/test_endless_loops.py`, `tests/farm/worker/test_runaway_controllers.py` and `tests/night/test_runaway_shift.py`, whose last three tests are expected to fail.

**Cost.** A sound controller's single run ends with no verdict if the controller was starved and Winnow was not, if a pause spoilt it in another way, or if the disk was full. A trace's summary has the new field `was_held_up`. A fuzzing run with no verdict lasts longer: by that time if its controller hangs, and by up to two minutes for each such wait on a crowded machine.
