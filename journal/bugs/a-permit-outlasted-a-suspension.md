# A permit outlasted the suspension of its worker's machine

**How it showed.** It was never seen on a farm. A machine that slept between asking for a permit and using it could start a replay after its verdict.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** Permits ran out by the monotonic clock, which stands still while a machine is suspended.

**Fix.** They run out by the time since booting.

The rest cannot be fixed. A process can be frozen after whichever check comes last, and a virtual machine that is paused with all its clocks cannot know. A coordinator could only wait for such a worker for ever, and a job would then not outlive a dead one. The late replay's answer is thrown away, so no verdict or result rests on it.

**Cost.** None.

**Test.** `tests/farm/worker/test_suspension.py`.
