# A standby that reads nothing until it leads was taken for deadlocked

**How it showed.** A sound controller whose standbys greet each switch, and read nothing until they lead, never got a verdict.

**Found by.** Its author, while reading the code for other cases.

**Cause.** [The probe for a deadlock](a-deadlocked-replica-counted-as-finished.md) had to be read on every connection on which a replica had spoken.

**Fix.** If some replicas have read nothing at all by the end of the start-up while another has, they are standbys, and only connections that have ever been read are probed.
A standby that completes the handshake and only then stops reading looks just like a deadlocked one, and still gets no verdict.

**Test.** `tests/testbed/test_deadlocks.py::test_standbys_need_not_read_if_some_replica_does`.

**Cost.** A follower that deadlocks at its start, before it has read anything from a switch, is taken for a standby.
