# A tombstone that a fast clock had dated deleted a restored trace

**How it showed.** The retention deleted a trace while the farm's clock was fast. The disks were replaced and a backup restored. After the tombstone's date had passed, one store came back with its old disk, and all three restored copies went.

**Found by.** An independent check of a fix.

**Cause.** [A copy goes if it is older than the tombstone](a-copied-tombstone-looked-new.md), and only clocks said so.

**Fix.** A restore on an unused farm saved each trace as the next generation, which needs no clock. That was not enough [on a farm that was restored before](a-second-restore-is-in-reach-of-an-old-tombstone.md), so a restore now draws a generation at random.

**Test.** `tests/farm/operate/test_backup_faults.py::test_a_restored_trace_is_out_of_reach_of_a_tombstone_on_a_disk_that_returns`.
