# All forbidden lines of a structured log were one violation

**How it showed.** A recording that ended in one JSON line got a certified result that ended in another.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** The line was named by masking all that is quoted, which left nothing of it.

**Fix.** Its name keeps the message and any quoted stack, and an apostrophe opens no quote. The patterns that matched the recorded line must match again. Its random words are found by experiment, as those of a crash are, so a line with a random name now gets a result too.

**Test.** `test_a_forbidden_line_is_known_by_its_message_in_any_form_of_log` in `tests/testbed/judging/test_telling_apart.py`.

**Cost.** A witness has a new optional field, `coarse_place`, by which it is compared with traces of earlier releases. Those traces still come back, and still cannot tell such bugs apart.
