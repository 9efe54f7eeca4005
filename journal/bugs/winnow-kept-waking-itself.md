# Winnow kept waking itself while a call waited at a fixed port

**Found by.** The test suite, at 6ab5cabb.

**How it showed.** `test_three_bgp_speakers_are_fuzzed_on_a_farm` did not end within 400 s. It takes about 10 s as a rule. Of 8 more runs, 3 stood still for over 50 s, with a whole core in Winnow's loop. In each, a speaker had been paused before it could listen.

**A wrong guess.** A store's log showed a worker's login that had timed out, so the worker seemed to hang. Its stack showed a run at work.

**Cause.** A call to a starting process waits, and Winnow dials that process at each turn of its loop. The bell is to hear only a process's own calls, and knew Winnow's by a mark. But the kernel clears that mark on the cable between two namespaces. So each dial from another machine's address rang the bell, which woke the loop, which dialled again. The controller never counted as idle, no time was skipped, and each settle took half of `grace` or more in real time.

An earlier fix had seen the same rings, and only kept them from counting as stray calls.

**Fix.** The bell inside a process's network drops what comes over the cable, where only Winnow sends. The earlier rule is deleted. The other raw sockets hear none of Winnow's dials: they take ICMP, IPv6 or multicast, and a router's bell is on the side that the dials leave from.

Afterwards 32 of 32 such runs ended, in 5 to 22 s, four at a time on two cores each.

**Test.** `test_time_is_skipped_while_a_call_waits_at_another_machines_fixed_port` in `tests/testbed/isolation/test_private_networks.py`. It took 101 s without the fix. The speakers' test is unchanged.
