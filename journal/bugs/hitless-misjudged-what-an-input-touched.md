# `hitless` misjudged what an input had touched

**How it showed.** It blamed the loss of a bonded host's port and of a moved link. It excused an outage after an input that changed nothing, or that hit a parallel link.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** What an input touched was read from its words, and compared with the hosts' places afterwards.

**Fix.** An input that changed something touches the ports at which its cables were plugged before and after it, and the host at its port. A path is compared port by port.

**Test.** The last three tests in `tests/testbed/faults/test_hitless.py`.
