# A revoked Slurm node joined with its next job

**How it showed.** After `winnow workers --revoke NODE`, that node's next batch job got a key with the same token, and a night passed on its word.

**Found by** an independent check of the operator's tools.

**Cause.** Joining took a worker's `--name` for its host, and the recipe put the job's number in that name.

**Fix.** A worker also tells its host's own name as it joins, and the revocations of both names count. The recipe gives no `--name`, so a revocation covers the keys of the node's earlier jobs too.

**Test.** `tests/farm/machines/test_pools.py::test_a_revoked_host_cannot_join_under_another_workers_name`.
