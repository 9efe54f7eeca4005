# A coordinator's pause of 2 s gave a run's cores to another run

**How it showed.** Two campaigns with `cores = 2` ran at once on a machine of two cores.

**Found by.** An independent check of a record of requests at 62aec971.

**Cause.** A worker that lent its core counted as idle. The coordinator forgot it after 1.5 s of silence, and took it for a free one at its next call. The worker itself turned to another coordinator after 2.5 s. And a coordinator that did not know a machine's size yet began such a run with one core.

**Fix.** The coordinator remembers a helper for as long as its task runs, and the helper waits as long as that task's worker does. On a machine of unknown size, a run waits for all its cores, for the usual 5 s at most.

**Test.** `test_a_run_keeps_its_cores_while_its_coordinator_is_paused`.
