# An IPv6 network in NO_PROXY ended the coordinators

**How it showed.** With a webhook, every coordinator exited as it started, and `winnow tickets` exited with 70. A SOCKS proxy or a missing `SSL_CERT_FILE` did the same.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** httpx reads those variables as a client is made, and raises on what it cannot parse.

**Fix.** The standard library chooses the proxy. A setting that cannot be used is named: `tickets` exits with 2, and a coordinator logs it and goes on with its other work.

**Test.** `tests/farm/test_outside.py`.
