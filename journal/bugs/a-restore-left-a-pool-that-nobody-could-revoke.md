# A restore left a pool that nobody could revoke

**How it showed.** A pool's token was made and revoked after a backup. Once that was restored on empty disks, the pool's machines worked again, and `winnow token revoke` knew no such token.

**Found by** an independent check of the operator's tools.

**Cause.** A machine's key is good without any record, so it outlived the token that had given it.

**Fix.** After a restore or `--go-on`, a coordinator notes which pools still have a token. The earlier keys of all others are revoked.

**Cost.** The machines of a pool that was made after the backup must join again, with a new token.

**Test.** `tests/farm/machines/test_pools.py::test_a_restore_shuts_out_the_pools_whose_tokens_it_lacks`.
