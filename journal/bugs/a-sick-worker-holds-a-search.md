# A worker on which the controller does not start holds a search still for over 30 s

**This bug is open.**

**How it showed.** In `python -m chaos --half --rounds sicken-a-worker`, the controller on one worker hangs up on its switches. In one such spell a search started no replay for 39 s, which breaks the promise of 30 s. No answer was wrong. A standstill of 44.6 s in another run may have had another cause.

**Found by.** An independent check of the running farm.

**Cause.** A controller may hang up on its switches while it loads, so a replay gives it all of the target's `startup`, which is 30 s by default. With idle time skipped, such a replay took 3.6 s. But the five replays of a certificate run in real time, and there it took 49 s on a loaded machine. The search waits for all five.

**Fix.** None was kept. A coordinator that stops a replay after 15 s and ten times the job's usual cost, on at most two machines for each job, was tried in simulation. It cut the standstill from 35 s to 15 s for all of six seeds. But it also threw away the failed starts of a controller that fails to start in half of its replays on every machine. Those must count against a certificate, and until the replay has ended the two cases look alike. To count the stopped replay as a miss would instead blame a controller that is within its `startup`. A target whose controller starts quickly can set a lower `startup`.

**Test.** `tests/farm/simulation/test_deadlines.py::test_a_worker_on_which_the_controller_never_starts_holds_no_search_for_30_s`, which is expected to fail.
