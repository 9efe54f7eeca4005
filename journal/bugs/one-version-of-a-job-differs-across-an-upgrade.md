# One version of a job has other keys after an upgrade

**How it showed.** Two answers with one version differed, before and after an upgrade.

**Found by.** The fault tests, across an upgrade.

**Cause.** A coordinator answers with the keys that its own release has. Against records of 2683dbf, new keys come with their defaults, `fuzzed_on` and `held_runs` are gone, and no value differs.

**Fix.** None, since the job itself is the same. Answering with the stored bytes would leave documented keys out of old jobs. Raising each job's version at an upgrade would rewrite every record and archive, and still not cover two releases that run side by side.

**Cost.** None.

**Test.** `tests/farm/records/test_earlier_farms.py::test_an_upgrade_changes_no_value_in_a_version_of_a_job`.
