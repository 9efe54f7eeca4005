# To revoke one machine revoked all whose names began alike

**How it showed.** Three hosts' names shared their first 50 characters, as in a cloud's pool. `winnow workers --revoke` with one of them shut all three out for good.

**Found by.** An independent check of the operator's tools.

**Cause.** An identity holds only the first 50 characters of its host's name, with `-` for each dot, and a name revoked every identity with that stem. So did the whole identity of such a machine.

**Fix.** A name of 50 characters or more is refused, and the error says how to find the machine's identity. That revokes only the one. `winnow configure` refuses a new short name whose stem another host has.
The first fix let a name of exactly 50 through, and said "Revoked" of a long host's name that only looked like an identity, though its key went on working. Such a name is still revoked as an identity, since it may be that of an unused key, but the command now exits with 2 and says what is left to do.

**Test.** `tests/farm/records/test_revoking.py`

**Cost.** Keys that were made earlier for hosts such as `a.b` and `a-b` are still revoked together by either name. Their identities tell them apart.
