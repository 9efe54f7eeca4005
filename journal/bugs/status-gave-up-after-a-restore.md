# `status --wait` gave up just after a restore

**How it showed.** Right after `winnow restore --replace`, `winnow status --wait` once ended with "no coordinator can be reached".

**Found by.** An independent check of a fix.

**Cause.** All the coordinators start again when their ledger is replaced. The command waited out an outage while it polled, but not at its first question or its last.

**Fix.** With `--wait`, the first question is repeated for 30 s, and the later ones for as long as it takes.

**Test.** `tests/cli/farm/test_waiting.py`

**Cost.** With a mistyped address, `status --wait` takes 30 s to fail.
