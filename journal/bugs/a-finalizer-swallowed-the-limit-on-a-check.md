# A finalizer swallowed the limit on the time of a check

**How it showed.** `test_a_request_that_is_slow_to_check_in_any_way_is_refused` once ran until it was stopped after ten minutes. A hostile upload could hold one of a coordinator's threads in the same way.

**Found by.** The test suite.

**Cause.** A hook that Python calls at each call of a function raises an error when the time is up. Python drops a hook that has raised. This time it raised inside the callback of a weak reference, where errors are swallowed, so the check went on with no limit.

**Fix.** Before it raises, the hook sets a second one, which never raises and puts the first back.

**Test.** `tests/farm/frontend/api/test_intruders.py::test_a_slow_request_is_refused_though_its_time_runs_out_while_a_finalizer_runs`.
