# A restore left the farm with no operator

**How it showed.** After a backup, an operator made a personal `admin` token and revoked the one in the configuration. After `restore --replace`, both got 401.

**Found by** an independent check of the operator's tools at 9623d6fa.

**Cause.** [A restore carried revocations over](a-restore-or-a-restart-undid-a-revocation.md), but not the token for whose sake the last of them was allowed.

**Fix.** It also carries over the operators' tokens that are in force on the farm.

**Cost.** A restore no longer ends an operator's token that is newer than the backup. Revoke one that is not wanted.

**Test.** `test_an_operator_who_took_over_after_the_backup_is_not_locked_out_by_a_restore`.
