# A relayed reset threw data away, or arrived as a clean end

**How it showed.** Three sound toys had certified crashes. One sent a snapshot, waited until the kernel said that all of it had arrived, and closed; its slow reader wrote a byte now and then, and got a tenth of the snapshot.
In the others a sender aborted half of a snapshot, and the reader saw a clean end, either because it had stopped writing or because the sender had been killed.

**Found by.** An independent check of a fix.

**Cause.** The relay reset the reader once its own buffer was empty, though the kernel's was not. It passed no reset on once both ways had ended. And it closed a killed process's connections without looking at how they had ended.

**Fix.** A reset waits until the kernel has sent the reader everything. A reset that came in place of the end of a stream is always passed on as one. At a kill, the proxy waits for the process's sockets to close, and passes on whichever end they gave.

An independent check found two bugs in that wait, each of which got a sound controller a certified crash. It held up the heartbeats between the other replicas for up to 0.2 seconds. And the reset that followed threw away what the kernel had yet to deliver.
Now the heartbeats pass during that wait, and during a restart's wait for the old process. The next input still waits for 0.2 seconds, since a second check found that an older trace needed that order. The rest of a death is awaited while the run goes on, for a quarter of `grace`. A socket with unread input is known to reset at once. The end is passed on once the peer has been sent everything, or has written again.

**Still open.** A process that only writes, and leaves more unread than its socket holds, does not learn that its peer has hung up. It looks just like the slow reader. A time limit was weighed, but one within `grace` would rob that reader again.
And if a killed process that has set `SO_LINGER` to 0 takes over a quarter of `grace` (and over 0.2 seconds) to let go of its sockets, its peers see a clean end. A slow reader that writes after the kill loses what the dead process had sent, since it looks like one that only writes. A longer wait for a death would use up the time that they get to mend a violation.

**Test.** `test_a_reset_loses_nothing_that_the_sender_was_told_had_arrived` and `test_a_peer_sees_a_connection_end_as_plain_tcp_would_end_it` in `tests/testbed/channels/test_plain_tcp.py`. The kills are in `test_the_reset_of_a_killed_sender_waits_for_what_it_had_sent` and `test_the_peer_of_a_process_that_is_slow_to_die_sees_the_true_end_or_the_run_says_so`. `test_the_next_input_and_a_restart_wait_for_a_death_while_the_heartbeats_pass` has the waits.

**What remains is a [limit](../../docs/limits.md#the-end-of-a-connection-that-has-much-unread).** A sender that waits for its acknowledgements and one that does not need different ends, and send the same packets. One more fix was thought through and not built:
to borrow the reader's socket and enlarge its buffer until all fits, and then reset it. That changes the controller's socket, and needs rights that a container lacks. A violation now gives no verdict while a reset is withheld.
After a kill it only gets a warning, since to lose the data is what TCP does for nearly every sender, and a pause followed by a crash is a common way to a true bug.

**Cost.** A kill holds Winnow up for 0.2 seconds at most, but for the heartbeats, and no time is skipped until the process has died. The peers of a process that dies with unread input now see a reset, as they would without Winnow.
