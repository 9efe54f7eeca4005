# A request that got 503 took effect

**How it showed.** While the leading store was paused, requests to make or revoke a token, or to weigh a team, got 503 and were carried out. A secret that its maker believed void was live.

**Found by.** An independent check of clients' requests at 8c64a323.

**Cause.** Those requests read the ledger again after their write, and a failed read became a refusal. Each route had to remember for itself that it had written, and most did not.

**Fix.** `append_settled` notes each write for the request that is being served. One dependency of the whole API turns any later refusal into `unknown`.

**Test.** `tests/farm/frontend/api/test_outcomes.py`.
