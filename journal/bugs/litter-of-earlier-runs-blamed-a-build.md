# What earlier runs had left in `$TMPDIR` was held against a correct build

**How it showed.** A correct toy left a file of 2.2 MB in `$TMPDIR` at each start, on a worker that allowed 10 MB. In one shift, 5 of its 26 runs ended with "the build is at fault". Of 12 replays, 2 failed their task. At the default limit that takes 2 GiB in one shift or search.

**Found by** reading the code at 9623d6fa, and then tried on a real worker's code.

**Cause.** One sandbox serves all the runs of a shift, or all of a job's replays on one worker. Only each run's own folder was removed, and the limits count the whole sandbox.

**Fix.** Before a sandbox is used again, its files are measured. If they come to over a tenth of a limit, a new one is started. To make the run again after it had passed the limit was no option: that would excuse a controller that takes too much only now and then.

**Cost.** One walk of that folder for each run, and a new sandbox for each tenth of litter. A run can count on nine tenths of the limit.

**Tests.** `tests/farm/worker/test_litter.py`.
