# A `winnow up` that was killed left nodes that `winnow down` could not see

**How it showed.** After SIGTERM to `winnow up --detach`, `down` said that it had stopped 0 nodes, and the next `up` failed on their ports.

**Found by.** An independent review of `422eb5c`.

**Cause.** The list of processes was saved after the last had been started.

**Fix.** Each node waits for a line on its input, which it gets once the list has its process. If `up` dies before that, by any signal, the node exits.

**Test.** `tests/farm/operate/test_commands.py::test_down_stops_the_nodes_of_an_up_that_was_terminated_as_it_started_them`.
