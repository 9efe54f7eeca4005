# A second command made a failing night pass

**Found by** an independent check of nights at 8c64a323. Only the second had `--fail-on new`, and the first exited with 0.

**Cause.** The key left `--fail-on` out, and a repeated request replaced the night's terms.

**Fix.** `--fail-on` and the asked topologies are part of the request, and the farm refuses a key with others. A repeat can add what its replays showed, and takes nothing back.

**Cost, and what is left.** Two values of `--fail-on` take two nights.

**Test.** `test_a_second_request_cannot_loosen_a_nights_terms`, `test_a_second_request_cannot_take_back_what_replays_have_shown`.
