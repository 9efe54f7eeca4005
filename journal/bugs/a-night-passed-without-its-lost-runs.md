# A night passed without the runs that it had lost with their workers

**How it showed.** A worker that died just after its run had failed took the failure with it, and the night passed if no more than 15% of its runs were lost. On machines that each lasted for a few runs, the same rule left a correct build unjudged.

**Found by.** A reading of the documents at 8c64a323, and an independent check of pools.

**Cause.** A campaign repeated its seed, but a night's interrupted shift went on with new seeds, or began again with its first. Nobody knew which run was missing, so the verdict could only go by a share.

**Fix.** A shift's runs are numbered. The one that was under way, or whose failing trace had no receipt, is owed, and the next worker begins with its seed, for as long as it may have lasted. Owed runs are in the night's log, so another coordinator takes them over. A night that owes one is unjudged.

To call every night with a lost worker unjudged was rejected: none on a large farm would pass.

**Cost, and what is left.** A night whose last workers are lost near its end is now unjudged. The fuzzer also goes by what it has learned and by timing, so the second run is like the first, and not equal to it. Runs that are lost with their coordinator were [dealt with later](runs-were-lost-with-worker-and-coordinator.md).

**Test.** `tests/farm/simulation/test_lost_runs.py`.
