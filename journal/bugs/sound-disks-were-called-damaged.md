# Stores called five sound disks empty or damaged, and asked for an operator

**How it showed.** At the cold start of a farm with a ledger of 4.9 GB, one store said for three minutes that "the disks of store1, store2, store3, store4, store5 are empty or damaged", and that it waited for an operator. The farm then started by itself.

**Found by.** Its author, while reading the code for other cases. It showed in the logs of a trial.

**Cause.** A store that is fenced checks its ledger again, and has no head meanwhile. Only the first check was allowed for.

**Fix.** While any fenced store has no head, the others say that a new epoch is being started.

**Test.** `tests/farm/storage/ledger/test_a_large_ledger.py::test_stores_that_check_their_ledgers_for_a_new_epoch_are_not_called_damaged`
