# One key was accepted for other requests than its first

**How it showed.** A campaign of three runs was asked for again with five, and the key then had two sets of jobs. A trace that had been sent with `may_be_duplicate` was sent again without it, and got the old job, which could still end with no result.
The key of a trace that was only saved, or of a night, was accepted for anything else. Each of these should have been refused with 409.

**Found by.** An independent check of the running farm.

**Cause.** A request was compared only with the one job that had its id, and only in some of its parts. A night has an id of another form, and a trace that is only saved has no job.

**Fix.** `Frontend.require_key_for` looks at every use that a key can have had, and the comparison covers all that a request chooses. The key of a trace that is only saved is written to the ledger. That same trace may still get a job under it.

At first two requests of different kinds that overlapped in time could still both be accepted, since they wrote to different logs. Now every request claims its key in that one log before it creates a job.

**Test.** `test_a_key_serves_only_the_request_that_first_had_it` and `test_of_different_requests_that_race_for_one_key_only_one_is_accepted`.

**Cost.** Every request with a key takes one or two more reads of the ledger, and one more write, of about 100 bytes, which is kept.
