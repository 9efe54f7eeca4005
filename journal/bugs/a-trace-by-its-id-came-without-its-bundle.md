# A trace that was named by its id came without its bundle

**How it showed.** `winnow replay ID` fetched the trace, and exited with 2 on a machine that had never had its build.

**Found by.** An independent check of the clients.

**Cause.** Only `winnow fetch` and the checks of fixes downloaded a bundle.

**Fix.** So do `replay`, `minimize` and `export --format standalone`, when they are given an id. The commands that only read a trace still do not, since a bundle may be large.

**Test.** `test_a_bundled_trace_is_replayed_by_its_id_on_a_machine_that_never_had_its_build` in `tests/cli/farm/test_stored_builds.py`.
