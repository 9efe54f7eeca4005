# Osprey's tests took its masters for granted

**How it showed.** On a busy machine, the trigger of `stale-reply` ended with "No violation." in 7 of 18 recordings, and in 9 of 18 at `68a4e71`.

**Found by.** The test suite.

**Cause.** The test, and not Winnow. Osprey's own notes showed that the bug had not fired, so the clean run was a true answer. The trigger holds a reply to replica 2, and takes that replica for the master of switch 5. But the others leave a switch to its home replica for only half a second, and a busy machine starts the replicas further apart than that. Another replica made the write, and nothing was held. The trigger and the plot of `late-watch` assume the same. The trigger also gave the second move only 0.2 s to reach replica 2, of which it needed up to 0.13 s.

**Fix.** The tests first hand each switch to its home replica, by cutting its other channels for a second. The trigger waits until replica 2 has logged each move. Every assertion stands, and there is still one try. With both changes the trigger fired in 8 of 8 recordings, made at once on three busy cores, and with the first alone in 10 of 10.

The example in Osprey's README, which is run as a test too, later failed for the same reason. It now begins with the same steps, from `masters-at-home.jsonl`, and fired in 25 of 25 recordings, five at once on three cores.

**Test.** `tests/targets/test_osprey.py::test_a_trigger_fires_its_bug`.
