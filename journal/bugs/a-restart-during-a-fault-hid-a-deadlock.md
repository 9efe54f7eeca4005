# A restart during another fault hid a deadlock

**How it showed.** A replica deadlocked while a peer was paused, and was then restarted. The run passed, at best with a warning.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** No probe was sent while any machine was out, since a sound replica may wait for it.

**Fix.** The replica that is about to be cut off is probed all the same, and gets `grace` to read. If it has not, and loses its connections before it does, the run has no verdict. A kill in the very group of inputs that causes the deadlock is left alone: a probe there would end the race that the group is meant to try.

**Cost.** A correct replica that blocks on an absent peer, and is killed meanwhile, gets no verdict. Older traces are replayed without this probe.

**Test.** `test_a_short_deadlock_looks_like_a_wait_for_a_paused_peer`.
