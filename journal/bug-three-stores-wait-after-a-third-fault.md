# Three sound stores wait for all five after a third fault has passed

**How it showed.** Two stores were dead. A third was paused for 5 s, or cut off for 110 s, and came back. The three then waited for the other two. So they did if one had restarted while another was cut off, and two were lost just as that cut healed. Nothing was lost.

**Found by.** An independent check of the running farm.

**Cause.** It is the price of [noticing a revert](bug-a-reverted-store-could-vote.md). In each case the three cannot rule out that the one which was away has committed writes with the two that are absent, and has then been reverted.

**Fix.** None that is safe was found.

- After a pause, the three have the same memories, disks and clocks as if that store had been saved, had gone on with the other two, and had been reverted. To them a dead store looks like one that is cut off.
- After a long cut, only the clocks can show a revert, and they may drift by 1%. To accept clocks that agree would move the limit of 100 s a little, but any limit must grow with the revert that it may hide.
- To let the three keep running until a fourth comes would let their NATS servers elect a leader that lacks acknowledged writes.

If the two have been lost for over 100 s and the third is only paused, a safe rule may exist, since it could not have taken up with them unless one of the other two had answered. That was not built.

**Test.** `tests/farm/launcher/test_reverts.py::test_three_stores_go_on_though_one_was_paused_after_two_were_lost` and the last two tests of `test_witnesses.py`, which are expected to fail.
