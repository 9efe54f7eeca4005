# Three sound stores wait for all five after a third fault has passed

**How it showed.** Two stores were dead. A third was paused for 5 s, or cut off for 110 s, and came back. The three then waited for the other two. So they did if one had restarted while another was cut off, and two were lost just as that cut healed. Nothing was lost.

**Found by.** An independent check of the running farm.

**Cause.** It is the price of [noticing a revert](a-reverted-store-could-vote.md). In each case the three cannot rule out that the one which was away has committed writes with the two that are absent, and has then been reverted.

**Fix.** None that is safe was found.

- After a pause, the three have the same memories, disks and clocks as if that store had been saved, had gone on with the other two, and had been reverted. To them a dead store looks like one that is cut off.
- After a long cut, only the clocks can show a revert, and they may drift by 1%. To accept clocks that agree would move the limit of 100 s a little, but any limit must grow with the revert that it may hide.
- To let the three keep running until a fourth comes would let their NATS servers elect a leader that lacks acknowledged writes.

One more rule was tried, in the model (`-DSTAYING_AMONG_THREE`). If the two have long been lost and the third is only paused, it could not have taken up with them unless one of the other two had heard of that. So it might stay, on their word. The model loses no write with that rule, until an operator acts. Then it does:

1. Stores 1, 2 and 3 are running, and store3's memory is saved.
2. Stores 1 and 2 are cut off. Stores 4 and 5 return, and `winnow stores --go-on` starts an epoch on 3, 4 and 5, which acknowledge writes.
3. store3 is reverted, and meets 1 and 2. They have heard nothing new, so the three go on in the old epoch, without those writes.

The three cannot tell that from a pause. The same history defeats a record in the ledger that the two have left. Saved data comes first, so neither was built.

**Test.** `tests/farm/storage/ledger/test_reverts.py::test_three_stores_go_on_though_one_was_paused_after_two_were_lost` and the last two tests of `test_witnesses.py`, which are expected to fail. `test_model.py::test_a_paused_store_may_not_stay_even_if_only_three_have_been_running` shows the loss.
