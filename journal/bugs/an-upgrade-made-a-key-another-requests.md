# After an upgrade, the very same campaign or night was refused its key

**How it showed.** A command that was repeated with its key, once the coordinators had been upgraded, exited with 2: "that key was used for something else".

**Found by.** An independent check of the operator's tools.

**Cause.** Requests were compared by the hash of the coordinator's own encoding of the plan, and that changes with every new field of a target.

**Fix.** If the hashes differ, the coordinator encodes the first request's plan or build anew, and compares that.

**Test.** `tests/farm/records/test_encodings.py::test_a_campaign_keeps_its_key_though_an_earlier_release_encoded_its_plan`

**Cost.** Such a repeat reads one more blob. A coordinator that has not been upgraded still refuses a key that an upgraded one has taken.
