# A kept copy of the configuration did not bring a grown farm's server back

**How it showed.** With `config/` put back on an empty disk, `up --host` said that the farm had another address, and a plain `up` tried to start the stores that had moved away.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** The server's name was in a file outside `config/`.

**Fix.** It is now in `config/host`. For a copy that lacks it, `up --host` accepts the host of the first coordinator.

**Test.** `tests/farm/operate/test_growth.py::test_a_kept_copy_of_the_configuration_knows_its_server`.

**Cost.** None.
