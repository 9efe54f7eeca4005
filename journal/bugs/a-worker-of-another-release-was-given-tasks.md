# A worker of another release was given tasks

**How it showed.** A machine that had missed the upgrade from `422eb5c` was listed like all the others. It took tasks that it could not read, and jobs stood still with no reason given. In a rolling upgrade, old and new workers rejected each other's logs, and sound ones were found faulty.

**Found by.** Independent checks of the operator's tools and of the running farm.

**Cause.** Only the stores said which protocol they speak.

**Fix.** A worker says so too, in each call and heartbeat. A coordinator passes over the calls of any other protocol, and lists that worker as missing, with "another release". It still takes the failing traces that such a worker has found.

**Test.** `tests/farm/simulation/test_releases.py`.

**Cost.** After an upgrade that raises the number, jobs wait until three workers' machines have been upgraded.
