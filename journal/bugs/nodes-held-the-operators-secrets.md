# Workers and coordinators held the bucket's secret

**How it showed.** After `winnow up --bucket`, `AWS_SECRET_ACCESS_KEY` was in the environment of every node, as was any other secret of the operator's shell.

**Found by.** Independent checks of the clients and of the operator's tools at 8211b88c.

**Cause.** `up` passed on its whole environment, but for `WINNOW_TOKEN`.

**Fix.** Each role has a list of the variables that it needs. A library that the operator preloads also gets the variables whose names it contains, since no list could know those.

**Test.** `tests/farm/operate/test_secrets_of_nodes.py::test_a_node_gets_only_the_variables_that_it_needs`.

**Cost.** A wrapper in `sandbox` or `nats_server` no longer sees variables that are not on the list.
