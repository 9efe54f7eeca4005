# A search cut the calm before a move, and its result failed the correct build

**How it showed.** A controller keeps its lease in Redis, and ignores packet-ins while it has none. Its planted bug is to learn no host in its second term. The recording has Redis down for 4 s, and a move 6 s later. `minimize` dropped the 6 s. The result failed the correct build in 8 of 8 replays, and `winnow fixed` called the true fix still there.

**Found by.** An independent check of the search at 6ab5cabb. 8c64a323 has it too.

**Cause.** The fuzzer leaves a third of `grace` between a fault of the controller and a move, but a search could drop that wait. A move counted as unheard only if its switch's master was down, cut off or deposed. This one kept its role, and had only lost its lease. Nothing shows that from outside.

**Fix.** If the recorded harm is that of a lost move, every plan keeps the recorded time between the last such fault and that move, up to a third of `grace` (`replay/derive/fair.py`). No variant and no neighbour of a check shortens it, and the result lists it among its waits.

**What was not chosen.** To count a hasty replay as a miss, as a race of two moves is. Nearly every cut of a fuzzed trace loses the input that carried the wait, so the search would have had to guess it again.

**Measured.** With this fix and [the next](a-move-to-an-unconnected-switch-counted.md), ten fuzzed failures of Kestrel and Heron on seeds 97001 to 97011 got one core and 200 s each. Nine were certified, and none of those reproduced on the correct build in 3 replays. The tenth ran out of time at 6ab5cabb too. One other was minimized by both, in 52 replays each.

**Cost.** Such a result has a wait that its bug may not need. Stored results stay as they are.

**Test.** `tests/replay/test_calm.py`.
