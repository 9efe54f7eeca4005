# A sound controller lost its verdict when a partition of one channel kept a restarted process from getting ready

**How it showed.** Now and then the first command in Gannet's README ended with no verdict. One member of ZooKeeper had just been restarted, and another was cut off on its `quorum` channel alone. The first went on exchanging votes with the second, and was not ready in 90 s. It joined once the partition had healed.

**Found by.** The test suite.

**Cause.** Winnow expected a process to get ready whenever its own replica was not partitioned and a majority was reachable. But a replica that is cut off on one channel can still sway the others.

**Fix.** While a partition of one channel or one process is in force, a restarted process is waited for as before, but is not overdue. It must get ready once that partition has healed.

An independent check found that `winnow fixed` then passed a build that hung at every restart, if the trace had any such partition. Now only one that cuts some traffic excuses the process, and the run warns of it. In a replay on another build, it does so only for as many processes of that name as the recording warns of, which it also does if it crashed during the wait (`test_and_no_more_processes_than_then`, `test_though_the_recording_crashed_before_the_wait_was_over`).
Any UDP socket, such as one for metrics, still counted as traffic on every channel. For a partition of one channel, only a socket on that channel's port now does (`test_a_socket_for_udp_makes_that_so_only_if_it_is_on_the_channel_that_is_cut`).

**Still open.** A run that ends under such a partition does not show whether the process would ever have come back, and only warns. A true fix gets no verdict from a replay in which such a partition keeps a process from getting ready, unless the recording warns of that, which one of an earlier version never does. `test_a_run_that_ends_under_half_a_partition_passes_no_process_that_hangs_at_every_restart` and `test_half_a_partition_excuses_a_process_in_the_trace_of_an_earlier_version_too` are expected to fail.

**Test.** `test_half_a_partition_elsewhere_may_keep_a_restarted_process_from_getting_ready` and `test_but_on_another_build_only_if_it_did_so_in_the_recording` in `tests/testbed/channels/test_channels.py`.

**Cost.** Each settle under such a partition may wait `startup` for that process.
