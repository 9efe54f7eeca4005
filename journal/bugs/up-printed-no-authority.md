# `winnow up` printed no `WINNOW_CA_FILE` for a farm with TLS

**How it showed.** After `configure --tls`, no client could reach the farm with the variables that `up --detach` printed.

**Found by** an independent check of the operator's tools at 62aec971.

**Cause.** It printed only the URL and the token.

**Fix.** It also prints the file of the farm's own authority.

**Test.** `tests/farm/operate/test_slips.py::test_up_tells_clients_of_a_farm_with_tls_whom_to_trust`.
