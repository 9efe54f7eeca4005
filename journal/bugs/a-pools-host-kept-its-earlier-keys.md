# Revoking a pool's host left its earlier keys

**How it showed.** An ephemeral worker ran twice as node7. After `winnow workers --revoke node7`, the first run's key still let a worker in.

**Found by.** An independent check of the operator's tools at 8c64a323.

**Cause.** Only the pooled identities that were listed just then were revoked. The entry for the host did not match `node7_spot_...`.

**Fix.** A second dated entry covers the host's keys in every pool. A name of 32 characters or more gets none, since identities have only its start, which other hosts may share. For those the bug is open.

**Test.** `tests/farm/machines/test_pools.py::test_revoking_a_pools_host_ends_the_keys_of_its_earlier_starts_too`.

**Cost.** One more append for each revoked host.
