# A store that was added in an old copy of the configuration ousted another

**How it showed.** Store7 was added. A second machine was added from a copy of the folder that lacked it, and took its place in half of all tries.

**Found by** an independent check of the stores at 8c64a323.

**Cause.** Both got the same name and incarnation, and the higher random key won.

**Fix.** A store whose file lists a machine that its disk does not know first asks the voters, without sending its own list. Where they have given that incarnation to another machine, it goes by theirs, and it refuses to start if that is its own place. If no voter answers, the higher key still wins, and the machine that loses hands over its blobs.

**Cost.** The first start of a store takes up to 1.5 s longer if a voter is frozen.

**Test.** `tests/farm/storage/ledger/test_changes_of_stores.py::test_a_store_that_is_added_in_an_old_copy_of_the_configuration_ousts_none`.
