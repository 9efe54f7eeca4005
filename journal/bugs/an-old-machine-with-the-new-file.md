# An old machine with the new store.json knocked out its successor

**How it showed.** With `--listen 0.0.0.0`, the old machine started epochs, and its successor gave up its vote up to 31 times in a minute.

**Found by** an independent check of the stores at 8c64a323.

**Cause.** A store took its identity from the file by its name, and never checked that its listed address led to itself.

**Fix.** Each store's report has a random name of its process. A store asks its own address before it does anything else, and then each second. If another process answers, it stays out as any replaced machine does, and hands over its blobs.

**Test.** `tests/farm/storage/ledger/test_changes_of_stores.py::test_a_second_machine_with_a_stores_own_file_stays_out`.
