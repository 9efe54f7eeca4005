# A request that was repeated with its key acted again, or was refused

**Who found it.** An independent check of a record of requests under faults, at 8211b88c.

**How it showed.** A repeated `POST /v1/teams` put an older weight in place of a later one. A repeated `POST /v1/workers/revoke` shut out for good the key that had been let in since. A repeated request for a bug's evidence got 409 once the bug had another best result. By the same mistake, a repeat of `take-back` or of a new token got 400 after a later revocation, and one of `unpack` or `forget-missing` acted again.

**The cause.** Each route had to ask for the key, and eight did not. The request for evidence has no body, so what it was compared with was worked out anew from the bug.

**The fix.** The router decides. A route that takes a key and a body saves the key in the write that has its effect, and a team's weight now does so. Cancelling and joining cannot change anything when they are repeated. The router wraps every other `POST`, and so any future one: it notes in the ledger that the request has been served, and gives a repeat the same answer. A job or a listing is given as it is then, so that no status goes back.

**What remains.** The note is written after the effect. If a coordinator dies between the two writes, the repeat is served afresh, as the first request was never answered. Writing the note first would lose a revocation instead.

**The test.** `tests/farm/frontend/api/test_repeats.py` repeats every `POST` of `/openapi.json` after a later change, and demands that nothing is written. Six of its cases fail without the fix.

**The cost.** One further read and one small append for each such request. Uploads, campaigns, nights and replays are not among them.
