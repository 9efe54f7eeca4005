# `tickets`, `night` and `merge` ended with wrong statuses

**Found by.** An independent check of the nights at 6ab5cabb.

| How it showed | Cause | Fix |
|---|---|---|
| `tickets` exited with 70 for a sign-in page, or a token in curly quotes | Neither the answer nor the token was checked | 3 for the first, and 2 for the second |
| SIGTERM killed `night` with no JSON | It had no handler | It ends as for Ctrl-C, with 130. The night goes on |
| `merge A TYPO B` exited with 2, and had merged A | Each id was looked up at its own merge | All are looked up first |

**Test.** `tests/farm/triage/test_commands_with_bad_input.py`.
