# The switch forwarded by entries that Open vSwitch refuses

**How it showed.** Five controllers that forward nothing on Open vSwitch passed.

**Found by.** An independent check against the specifications and their peers at 8c64a323.

**Cause.** The switch forgave a VLAN id without `OFPVID_PRESENT`, a field before its prerequisite, a weight outside a select group, buckets of weight 0, and a watch on port 0.

**Fix.** It refuses the first three, and takes no bucket of the other two kinds. [A generator found more](careless-commands-were-carried-out.md).

**Test.** The last two in `tests/fabric/switches/test_switch.py`.
