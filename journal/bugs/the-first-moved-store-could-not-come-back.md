# The first store that `grow` had moved could not come back on an empty disk

**How it showed.** With the first server gone, it waited for four voters for good, beside five that served.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** Its file had all other stores on that server, and it asked only there. The others called it every second with their list, which it ignored.

**Fix.** It also asks at the addresses that its callers give. It still takes the record only from an answer to its own question.

**Test.** `tests/farm/storage/ledger/test_changes_of_stores.py::test_an_empty_store_finds_the_voters_though_all_have_left_the_hosts_in_its_file`.

**Cost.** None.
