# A lost leader had to set its ledger aside on a loaded machine

**How it showed.** The test of a write that only a lost leader has synced failed once under load: the next epoch lacked that write. Nobody had been told of it, so nothing was lost, but the operator got a needless `SET ASIDE`.

**Found by.** The test suite.

**Cause.** That run kept no log. There were two ways to get its result, and the test now shows both. A store that stood still for 3 s dropped the batch that it held.
And each store dropped it as the next epoch began, so it was gone if that epoch's leader never started.

**Fix.** A store drops the batch only if it has failed or its disk has changed, or once the new epoch has sent it one.

**Test.** `test_a_write_that_only_a_lost_leader_has_synced_does_not_make_it_set_its_ledger_aside`.
