# A long deadlock between two settles went unseen

**How it showed.** On busy cores, `test_a_restart_does_not_wipe_out_a_deadlock` was clean in 8 of 44 runs, although the replica had left a message unread for three times `grace` when it was restarted.

**Found by.** The test suite.

**Cause.** Winnow, and not the test. It [looked for unread messages](a-restart-wiped-out-a-deadlock.md) only after a settle, and only if half of `grace` had passed since the last look. A look that it left out was not made up during the wait that followed, however long that was.

**Fix.** It also looks between settles, twice in each `grace`, while the controller is idle. A pause or a partition no longer wipes out what has lasted for all of `grace`.
Before each input, a replica that has caught up since the last look is cleared. The replays of an older trace look only after a settle, as they did.

**Test.** `tests/testbed/test_bad_controllers.py::test_a_restart_does_not_hide_a_long_deadlock_between_two_settles`.

**Cost.** A sound replica that leaves a message unread for all of `grace`, and is then killed, gets no verdict even within one group of inputs. Long waits now pay for those looks too, except in a search's replays.
