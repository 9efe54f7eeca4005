# A search could hang at its exit after two interrupts, or lose both

**How it showed.** With one signal aimed at a fork and another soon after, `minimize` hung in 8 of 152 runs. In three more, both signals were lost, and four died of SIGALRM.
`fixed` and `regress` start their replays in the same way. SIGTERM also ended those two on the spot, with their replays' folders left behind.

**Found by.** An independent check of [a fix](a-search-ignored-a-signal.md). The case of `fixed` and `regress` was found by its author, while reading the code for other cases.

**Cause.** A signal could break into the making or the ending of a process. The second cut short the wait that ends a half-made one, or came while the first was being raised again.

**Fix.** Both signals are put off while the pool forks and while it closes. Its processes are daemons, which Python ends as it exits. `fixed` and `regress` take SIGTERM as they take Ctrl-C.

**Test.** `test_a_search_ends_though_a_second_signal_comes_while_it_waits_for_a_child`, `test_a_search_ends_though_a_second_signal_comes_while_the_first_is_raised_again` and `test_a_replay_or_search_that_is_terminated_leaves_no_folder`, in `tests/cli/local/test_exit_statuses.py`.

**Cost.** A second Ctrl-C no longer cuts short the 3 s that replays get to tidy up. SIGTERM now cancels the jobs that `fixed` has on a farm, as Ctrl-C does.
