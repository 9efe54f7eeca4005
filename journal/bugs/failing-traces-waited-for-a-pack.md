# Failing traces waited for a pack, and went with the disk

**Found by** an independent check of packs. It wiped workers' disks in flooded nights, which lost 24 and 25 traces and said that they lacked none.

**Cause.** A machine gathered traces for 20 s while its workers went on. The night found a loss only by a difference of two counts.

**Fix.** A worker waits until the farm has its trace, the coordinators make the packs, and a report names each trace that has no receipt. [The design](../a-flood-that-loses-nothing.md) has the options and figures, which were not measured again on this code.

**Test.** The tests of a destroyed machine and of a night that lacks traces, in `tests/farm/simulation/test_packs.py`, and `tests/farm/packs/test_killed_outbox.py`.

**Cost, and what is left.** A worker idles while its trace is saved. A machine that is destroyed in that moment still takes that one trace with it. The workers' protocol has changed.
