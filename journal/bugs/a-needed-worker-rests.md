# A job could stand still for over 30 s after a loss, while the only worker that could serve it rested

**How it showed.** After a minute of overload two of five machines were lost. In 5 of 10 seeds the job then started no replay for 35 to 78 s. A loss of only a store's bus had a like effect on a crowded farm, which was mended when a silent worker came to count as a loss.

**Found by.** An independent review of `422eb5c`.

**Cause.** A worker rests for up to two minutes after a replay that was short of CPU, and nothing ended that rest.

**Fix.** Once a job has had no worker for 10 s, and none that is awake may do its task, a coordinator wakes a resting one that may. It wakes one every 5 s at most.

**Test.** `tests/farm/simulation/test_deadlines.py`. `test_refusals.py` beside it holds the other deadline, of 5 s, in simulated time too.

**Cost.** A machine that stays overloaded makes more replays that do not count.
