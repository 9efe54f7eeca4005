# pytest ran a scenario on the wrong network

**How it showed.** A scenario's own topology was a link to a file that had moved. The test ran on the shared topology, and passed a buggy build.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** A link that leads nowhere was taken for no file.

**Fix.** It is read as the topology, and so fails the test by its name.

**Test.** `tests/test_api_apart.py::test_pytest_fails_for_a_scenario_whose_own_topology_is_a_link_to_nowhere`.
