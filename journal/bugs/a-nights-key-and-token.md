# A night's key was accepted for another night, and a revoked token waited for ever

**How it showed.** `POST /v1/nights` with a used key and another controller answered 200, with the first night. `winnow night` and `status --wait` printed "still waiting" for ever once their token was revoked.

**Found by.** An independent review of `422eb5c`.

**Cause.** The request was never compared with the night that the key had. A wrong token was the same error as an outage, which waiting commands ride out.

**Fix.** The plans, seed, events and count are compared, and another request gets 409. A wrong token is an error of its own, which ends every wait with status 3.

**Test.** `test_the_key_of_a_night_is_refused_for_a_night_of_another_controller`, `test_a_command_whose_token_is_revoked_while_it_waits_exits_with_3`.
