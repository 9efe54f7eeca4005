# A store whose VM was reverted could vote without noticing

**How it showed.** On the pure core of `launcher/witnesses.py`, a store that had been reverted with its memory made a quorum with two stores that lagged, and the three went on without acknowledged writes. That happened if:

- its clock kept real time, and one of the two had lost touch with it within a second of the snapshot;
- one or both of them had restarted since, whether or not they had met it;
- the snapshot was taken as it returned; or
- it went back by less than a hundredth of the time that they had been away.

**Found by.** An independent review of `422eb5c`.

**Cause.** [The first rules](../stuck-and-reverted-stores.md#the-revert) took a store for sound unless a peer had evidence against it, and turned the safe rules down for their cost.

**Fix.** A store now needs evidence that it has lost no time.

- If its machine stands still for over 3 s, it leaves, and returns through a fresh write of three others. A thread measures that, so a store that waits for its disk does not leave.
- A peer that has restarted, or has been out of touch for 100 s, is a stranger. A store takes up with a stranger only while three peers answer it, since one of any three has each write that it may have forgotten.
  The founders of an epoch compare the ages of their runs instead.
- A peer that remembers a meeting which the store has forgotten proves a revert.

We turned down one cheaper rule, by which a store that had stood still would stay once three peers remembered nothing more of it. A write that it vouched for just before a revert is in no peer's memory of it, so that rule is not safe.

**Test.** `tests/farm/storage/ledger/test_witnesses.py` has each case. The model `epochs.pml` has pauses now, and loses a write without either of the first two rules. It has no clock, so it shows that a store must notice, and the tests show that it does.

**Cost.** A store that was paused votes again only after it has checked its ledger, and is whole only after it has read its blobs back. The farm loses availability only with three faults at once. If one store is paused while two are down,
or two while one is down, it waits for all five, or for its operator. So it does if a partition of over 100 s heals with only three stores left. If three or more are paused, it makes a cold start by itself.
A paused store counts as a fault until it has returned, so the same holds if two others are lost in the seconds after it wakes.
`test_reverts.py::test_three_stores_go_on_though_one_was_paused_after_two_were_lost` shows the cost, and is expected to fail.

Load alone did not set the rule off: with seven farms on three cores, the only stores that said they had stood still were in tests that pause stores.

## What is left

A revert by under 3 s is not noticed, nor one by up to 5 s if the clock goes back too. No rule can close that. Take two histories. In the first, a store's machine is held up for a time T, while two stores are lost. In the second, the store vouches for a write with those two
in that time, while the other two hear nothing, and is then reverted. The three that remain have the same memories, disks and clocks in both. So they must either go on in both, or stop in both. Stopping for every T means that no two machines may ever be lost,
since any store is held up for some time between two heartbeats. The limit can be moved, but there must be one, and a lower one takes ordinary load for a revert. Only something outside the machine, such as a generation number from its hypervisor, can tell the two apart.

`test_or_if_it_went_back_by_only_two_seconds` shows it, and is expected to fail. The writes are then kept as a file, as before. No real VM has been reverted.
