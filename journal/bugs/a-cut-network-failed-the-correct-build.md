# A network was cut down until the correct build failed too

**How it showed.** A buggy build takes four reboots of one spine for the loss of all four. The result was one `switch-down` on a network of one switch, where no spine is left indeed.

**Found by.** An independent check of the search at 8211b88c, for states and `never`. `bench.fair_hits` showed it for crashes and exceptions too.

**Cause.** The search kept the whole network only for a function or a command of the user's.

**Fix.** `network_needed_by` in `trace/scenarios/fairness.py` keeps it for every invariant of the user's, and for `never`. A crash or an exception still gets a small network, since most need no large one and a large one is slow. But a fault there may not take the last switch, or a switch's last neighbour, unless it does so in the whole network too.

**What is left.** A controller that rightly exits when fewer than, say, three spines are left can still be blamed on a small network. Nothing outside shows such a limit. `--no-topology` avoids it, and `test_a_crashs_result_is_not_one_that_only_its_small_network_causes` is expected to fail.

**Test.** The `spines` cases of `tests/bench/test_fair_hits.py`.

**Cost.** A crash's result has up to two more switches for each fault. Results of `never` and of states have all.
