# A restore on an old copy dropped the running farm's jobs

**Found by** an independent check at 8c64a323.

**How it showed.** After a sixth store was added, a restore on an earlier copy of the folder went to the running farm.

**Cause.** A copy was known by an equal list of voters.

**Fix.** It is known by the same secret and any shared port.

**Test.** In `tests/farm/operate/test_slips.py`.
