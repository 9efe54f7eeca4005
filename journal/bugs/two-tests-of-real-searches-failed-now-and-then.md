# Two tests of whole searches failed now and then

**How it showed.** `test_the_crash_on_a_freed_datapath_is_dug_out_of_other_inputs` ran into the limit of 600 s on two cores. And `test_the_fuzzer_finds_that_bug_on_a_chassis_with_no_switches_and_it_has_a_page` once got a result of three inputs, where it wants one.

**Found by.** The test suite.

**Cause.** The tests, and not Winnow.

- A replay of OVN takes about 8 s of CPU time, and its crash does not always come. One search of a trace ended after 55 replays and 295 s. Another search of the same trace had certified its six inputs after 80, but had seen misses, and was still working to make the result steadier after 118, when the time ran out. Both cores were busy all the while, so the limit measured the machine's speed.
- The toy had a second bug, which the fuzzer found first with the seed 1650185. Its store accepts only one connection, so a restarted client is reset when the store dies, and crashes with other words. That does take three inputs.

**Fix.** The search of OVN must end within 250 replays, which is as many as fitted into 600 s on free cores. It has 1,800 s for them on the two cores that the suite gives it. An independent check found that less strict than the old 600 s, which would apply only on four. The toy's client dies with the same words however it loses its store. That seed and 20 others then gave a result of one input.

**Test.** Those two, in `tests/targets/test_ovn.py` and `tests/testbed/channels/test_shrinking.py`.

**Cost.** On fewer than four cores, the test of OVN no longer fails if replays only become slower, unless they become about three times as slow.

**Not mended.** `test_a_new_tunnel_key_leaves_flows_that_a_recompute_removes` once saw no violation, on an overloaded machine. That run took four times as long as usual, and warned that Winnow had been frozen for 0.6 s. The cause was not found. OVN may have recomputed its flows by itself, or the target's `recompute` check may have had no answer in time, which it takes for a pass.
