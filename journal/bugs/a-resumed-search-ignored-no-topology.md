# A resumed search ignored --no-topology

**How it showed.** A search that had cut the network was repeated with `--no-topology` and the same work folder. Its result had 1 of 16 switches.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** The work folder did not say whether its search might cut the network.

**Fix.** Its heading says so, and a search with another heading begins afresh.

**Test.** `tests/cli/local/test_exit_statuses.py::test_a_search_on_the_whole_topology_does_not_carry_on_one_that_cut_it`.
