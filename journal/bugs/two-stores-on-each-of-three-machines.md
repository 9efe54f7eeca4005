# Two stores on each of three machines were accepted

**Found by** an independent check at 8c64a323.

**How it showed.** Half of the traces were on only two machines.

**Cause.** The check gave up if the voters had under five hosts.

**Fix.** It applies from three hosts on. A farm on two hosts still passes it.

**Test.** In `tests/farm/operate/test_slips.py`.
