# A steered start hid a crash, and a steered failure was blamed unchecked

**Found by** an independent check of one run's verdict at 8211b88c.

**How it showed.** A process segfaulted at some starts. A steered `winnow fuzz` exited with 0 and said nothing. And whatever steering itself had caused later in a run failed the build.

**Cause.** Any error of a steered start was swallowed, and the run was made again. No violation of a steered run was ever tried without steering.

**Fix.** Nothing is swallowed. Whatever goes wrong in a steered fuzzing run is told and kept, with a doubt that only the same ending without steering removes. On a farm the search settles that doubt, by its unsteered replays alone. A replay that judges a build by a steered trace is confirmed in the same way.

**Test.** `tests/testbed/test_steered_runs.py`, `test_a_steered_failure_fails_its_campaign_and_its_night_only_if_it_replays_unsteered` and `test_a_failure_that_needs_its_steering_seed_neither_fails_a_build_nor_passes_it`.

**Cost.** A steered failure of `winnow fuzz` takes one to six further runs. See [the decision](../steering-proves-nothing.md#what-it-costs).
