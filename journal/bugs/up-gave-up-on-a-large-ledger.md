# `winnow up` stopped a farm that was still checking a large ledger

**How it showed.** It gave every farm 60 s to become usable. In the foreground it then stopped all the nodes, so a farm whose ledger took longer to check could not be started that way.

**Found by.** Its author, while reading the code for other cases.

**Cause.** The limit took no account of the ledger's size.

**Fix.** The limit grows by a second for each megabyte of the ledger.

**Test.** `tests/farm/operate/test_local.py::test_up_waits_longer_for_a_farm_with_a_large_ledger`

**Cost.** A farm with a large ledger that cannot start is reported later. `winnow stores` says at any time what it waits for.
