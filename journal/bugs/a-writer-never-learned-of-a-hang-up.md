# A replica that only wrote to a peer never learned that the peer had hung up

**How it showed.** One replica sent its state on a connection that it never read, and dialled again at any error. After a pause, its peer hung up on it. Over plain TCP the replica got a broken pipe and dialled again. Through Winnow every write succeeded for ever, so the replicas disagreed, and that was certified.

**Found by.** An independent check of the clients.

**Cause.** A peer that hangs up looks at first like one that has only finished writing. The relay passed that on, and waited for the other side to end too. It never looked at the reset that answered its next write.

**Fix.** Once one side of a relayed connection has aborted it, or has answered a write with a reset, and all that this side sent has been delivered, the relay resets the other side. The reset does not cross a partition that stalls the connection.
An independent check found flaws in that, which are mended: see [a reset lost data, or was itself lost](a-reset-lost-data-or-was-lost.md).

**Test.** `test_a_caller_that_only_writes_gets_an_error_once_the_other_end_has_hung_up` in `tests/testbed/channels/test_channels.py`, and the first few in `tests/testbed/channels/test_plain_tcp.py`.

**Cost.** None was found. A controller that does not handle `SIGPIPE` now dies of it, as it would without Winnow.
