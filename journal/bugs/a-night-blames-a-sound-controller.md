# A night blamed a sound controller, for a network or a failure that was not its own

**How it showed.** An independent check asked for `ring:9,routed`, and the night failed a sound router on a plain `ring:6`. A second controller in one folder of `fuzz --keep-going` exited with 1 for the first one's failure.
It also found that a killed night left processes behind, and that the next command gave a failure up for good. Review found that a full disk made the command hang or end in a traceback.

**Found by.** An independent review of `422eb5c`.

**Cause.** The smaller topologies dropped the options. A night on one machine took up every open failure in its folder as its own. Its storage let errors of the disk through as errors of Winnow's.

**Fix.** The options are kept. Only failures of the same build count, including those of a night that was killed before it could report them. After an error of the disk nothing more is written, so no job is blamed, and the command exits with 2.
The pool of processes that outlived its command is gone with the old night on one machine; the two tests of a killed night show that the workers which replaced it behave.

**Test.** `tests/cli/local/test_keep_going.py`, and `test_smaller_topologies_are_of_the_same_family`.

**Cost.** The folder's ledger is now synced at each write, so that a power cut loses no failure's job.
