# `winnow stores` never warned of the coordinators' certificate

**How it showed.** The coordinators had a certificate with ten days left, and the command said nothing.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** It asked only the stores' ports.

**Fix.** It also asks the coordinators, if its file or a `coordinator.json` beside that lists them.

**Test.** `tests/farm/operate/test_expiry.py`.

**Cost.** None.
