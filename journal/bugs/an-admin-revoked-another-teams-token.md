# A team's admin revoked another team's token

**How it showed.** Two teams had a token `ci` in coordinator.json, and to revoke one ended both.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** The team was checked once, and every token of the name was then revoked.

**Fix.** One rule of name and team chooses the tokens.

**Test.** `tests/farm/frontend/api/test_teams.py::test_a_teams_admin_does_not_revoke_another_teams_token_of_the_same_name`.

**Cost.** None.
