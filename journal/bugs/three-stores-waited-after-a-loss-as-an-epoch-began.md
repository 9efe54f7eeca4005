# Three stores waited for all five, if two were lost just as an epoch began

**How it showed.** All five had taken the same ledger, and two machines were lost before the first election. The other three waited until an operator spoke.

**Found by.** The project's own earlier notes.

**Cause.** A new NATS cluster elects no leader until all its founders have met, and only all five stores could start another.

**Fix.** All five are needed only because a store that has restarted may have an old disk. Three stores that have run without a break have none, and one of any three has each acknowledged write.
So if three or more are in touch, have the same copy and commit nothing for 15 s, the first of them starts an epoch among them. Each refuses unless it is still running in the old one. This also ends any other standstill of NATS among three stores.

**Test.** `tests/farm/storage/ledger/test_loss_as_an_epoch_starts.py`. The model has this way to start, and loses a write if a store that has restarted may take part.

**Cost.** If one of the three fails during those steps, which take under a second, the farm waits for all five.
