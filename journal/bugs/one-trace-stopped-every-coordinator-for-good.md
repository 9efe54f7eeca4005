# One trace stopped every coordinator, for good

**How it showed.** A trace whose target had `grace = 1.7e308` killed all three coordinators within seconds, and again at every start. A `submit` token was enough.

**Found by.** An independent review of `422eb5c`.

**Cause.** The search made a gap of one and a half times `grace`, which is infinite, and that went into the job's record. JSON has no infinity, so it was written as `null`. Nothing read the record before it was in the ledger, and nothing caught the error when it was read.

**Fix.** That field of the record is gone, but the mistake was general. Every record of a job, a token or a decision about a bug is now decoded before it is written, and a job whose status is refused fails with the reason. A record that is in the ledger and cannot be read costs only its job: the fields that can be read are kept, and the job's reason names the flaw. An error in sorting one job, in archiving or in the retention no longer ends a coordinator. A target's times have an upper limit.

**Test.** `tests/farm/records/test_readable.py`. `test_a_trace_from_a_submit_token_cannot_stop_every_coordinator_for_good` now ends at the refusal of the trace, and the others show what happens past that check.

**Cost.** One more decoding of each record that is written.
