# A key that was used again dropped the request's other options

**How it showed.** A trace with `priority=urgent`, replays with `cores=2` and a check with another verdict each got 200 under an earlier request's key, and changed nothing.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** The comparison of two requests for a job lacked those fields. Checks, suspects and builds were known by their keys alone.

**Fix.** Jobs are compared by every field that their request has. Checks, suspects and builds are known by key and content, as merges and edits are, so another content takes effect.

**Cost.** None.

**Test.** `tests/farm/frontend/api/test_true_answers.py::test_a_key_is_refused_for_another_priority_or_number_of_cores`, and the test after it.
