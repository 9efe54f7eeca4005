# `winnow up` stopped a working farm that had the operator's certificate

**How it showed.** The farm served its users for a minute. Then `up` said that no coordinator answered, and stopped every node.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** It checked the coordinators' certificate against the stores' authority alone.

**Fix.** It also trusts the very certificate that is in `coordinator.json`.

**Test.** `tests/farm/operate/test_growth.py::test_up_brings_back_a_farm_that_has_the_operators_own_certificate`.

**Cost.** None.
