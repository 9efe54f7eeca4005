# Nothing could be revoked while the disks were nearly full

**How it showed.** With the disks down to their reserve, `winnow token revoke` and `winnow workers --revoke` exited with 3, and the token went on working.

**Found by.** An independent check of the stores at 8c64a323.

**Cause.** The API and its client took every request with a body for new work, which needs room.

**Fix.** Both ask `shapes.needs_room`. Requests about tokens, teams, workers and bugs need only a quorum.

**Test.** `tests/farm/machines/test_pools.py::test_tokens_and_machines_are_revoked_while_the_disks_are_nearly_full`.

**Cost.** Those records may use the reserve.
