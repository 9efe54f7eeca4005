# A result that was certified after a revocation could rest on the revoked machine's hits

**How it showed.** A machine was revoked while a batch was still running. Its hits stayed among the five, although open searches are promised to forget what it told them.

**Found by.** An independent review of `422eb5c`.

**Cause.** `without_answers` kept every answer of a trace whose batch had begun, and not only of one that had its verdict.

**Fix.** Such replays are now lost, and made again. The `Discredited` entry says so, since an earlier log must still add up by the earlier rule. A job of replays drops that machine's answers which await their check.

**Test.** `test_a_result_certified_after_a_revocation_has_no_replay_of_that_machine`.
