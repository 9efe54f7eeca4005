# `winnow configure` passed over `--tls` in silence

**How it showed.** On a folder that held a farm, `configure --tls --rotate-secrets` exited with 0, and the new passwords crossed the network in the clear.

**Found by.** An independent review of `422eb5c`.

**Cause.** The options that describe a new farm were read only for a new one.

**Fix.** Each of them is refused unless the farm is that way already. `--bucket-endpoint` without `--bucket` is refused too, here and by `up`.

**Test.** `tests/farm/operate/test_commands.py::test_configure_either_turns_tls_on_or_says_that_it_does_not`.
