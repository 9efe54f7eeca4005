# A sound controller lost its verdict when a partition of one channel kept a restarted process from getting ready

**How it showed.** Now and then the first command in Gannet's README ended with no verdict. One member of ZooKeeper had just been restarted, and another was cut off on its `quorum` channel alone. The first went on exchanging votes with the second, and was not ready in 90 s. It joined once the partition had healed.

**Found by.** The test suite.

**Cause.** Winnow expected a process to get ready whenever its own replica was not partitioned and a majority was reachable. But a replica that is cut off on one channel can still sway the others.

**Fix.** While a partition of one channel or one process is in force, a restarted process is waited for as before, but is not overdue. It must get ready once that partition has healed.

An independent check found that `winnow fixed` then passed a build that hung at every restart, if the trace had any such partition. Now only one that cuts some traffic excuses the process, and the run warns of it. In a replay on another build, it does so only for as many processes of that name as the recording warns of, which it also does if it crashed during the wait (`test_and_no_more_processes_than_then`, `test_though_the_recording_crashed_before_the_wait_was_over`).
Any UDP socket, such as one for metrics, still counted as traffic on every channel. For a partition of one channel, only a socket on that channel's port now does (`test_a_socket_for_udp_makes_that_so_only_if_it_is_on_the_channel_that_is_cut`).

**Since then.** A run that ends under such a partition now heals it, and the rules for other builds are gone. See [One outcome](../one-outcome.md).

**Cost.** Each settle under such a partition may wait `startup` for that process.
