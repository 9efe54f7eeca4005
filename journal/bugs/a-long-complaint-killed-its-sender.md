# A complaint that was too long for a message killed its sender

**How it showed.** A bundle of 431 bytes with a name of 9 MiB killed every worker. A finding of 1,115 bytes with such a path killed every coordinator.

**Found by.** An independent review of `422eb5c`.

**Cause.** The error quoted the name, the message was larger than the bus allows, and that error ended the node. The worker also took the file system's refusal of the name for its own trouble, so the job was never blamed.

**Fix.** The two messages that carry an error's text cut it short when they are made. A name that the file system refuses is the bundle's fault. The bus no longer raises for a message that is too large.

**Test.** `tests/farm/worker/test_hostile_bundles.py::test_a_bundle_with_a_very_long_name_kills_no_worker`, and in `tests/farm/frontend/api/test_intruders.py`, `test_a_finding_with_a_very_long_flaw_stops_no_coordinator` and `test_a_complaint_always_fits_in_a_message`.
