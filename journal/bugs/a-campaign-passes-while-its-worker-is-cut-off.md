# A campaign passes while the worker with its failing run is wholly cut off

**How it showed.** A worker's run fails by a race, and it can reach nobody. Another worker makes the run again from its seed, and that is clean. The campaign passes, "besides 1 lost run", and becomes `failed` when the first worker is back.

**Found by.** An independent check of [an earlier fix](a-clean-run-hid-a-trace-that-was-turned-away.md).

**Cause.** The farm gets the same messages, for as long as the cut lasts, in two cases:

1. The build is correct, and the first worker has died for good.
2. The build has a race, and the first worker holds its trace.

So it must answer alike in both. If a correct build passes some time after a death, the faulty one passes after any cut that is longer. No rule avoids that, unless a single death costs a campaign its verdict for ever. A worker cannot announce the failure beforehand, since the cut may come first.

**What was tried,** on 84 simulated stories, most of them about campaigns:

| Rule for a campaign that has lost a run | A cut of 150 s | What it costs |
|---|---|---|
| It waits ten minutes before it passes | `failed`, rightly. After a cut of 900 s it has passed as before | Ten minutes for each campaign whose worker dies or whose coordinator restarts. One fault test no longer ends in time |
| It ends with no verdict | no wrong pass | No campaign outlives a death or a restart. `test_a_sick_machine_that_vanishes_before_its_retries_fails_no_campaign` fails |

Neither was kept. The first only moves the limit, and the second breaks the promise that a killed node costs only time.

**How wrong the pass is.** It rests on one whole, checked, clean run from the same seed, as any pass does. Say that a run fails with chance p, and is lost with chance f if it fails and c if it is clean. The campaign then passes with chance (1 − p)(1 + p(f − c)). If cuts have nothing to do with the outcome, that is the 1 − p of a farm with no faults. A bug that always comes never passes. At worst, if every failure cuts its worker off once, it is 1 − p².

**Test.** `test_a_campaign_waits_for_a_trace_whose_worker_can_tell_nobody` is expected to fail. `test_a_campaign_states_its_lost_run_and_fails_once_that_worker_brings_its_trace` shows what is kept.
