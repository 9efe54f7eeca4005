# A farm that had grown to six machines still took one machine's word

**How it showed.** After five moves, one joined machine certified a result by itself. Neither `grow` nor `winnow stores` had mentioned it.

**Found by.** The project's own journal, and then an independent check at 8211b88c.

**Cause.** `winnow up` turns `trust_one_machine` on, and nothing turned it off.

**Fix.** From the move after which the farm can do without its server's stores, `grow` turns it off, restarts the server's coordinators one at a time, and says so. The first move was not chosen, since a farm that is still mostly one server may have no three workers' machines yet.

**Test.** `tests/farm/operate/test_growth.py::test_a_farm_on_one_server_grows_under_load_and_outlives_that_server`.

**Cost.** Searches of a grown farm wait until three machines have workers. A farm that has grown already must turn the setting off by hand, since its file does not show whether an operator chose it.
