# A worker on which the controller did not start held a search still for over 30 s

**How it showed.** In `python -m chaos --half --rounds sicken-a-worker`, the controller on one worker hangs up on its switches. In one such spell a search started no replay for 39 s, which breaks the promise of 30 s. No answer was wrong. A standstill of 44.6 s in another run may have had another cause.

**Found by.** An independent check of the running farm.

**Cause.** A controller may hang up on its switches while it loads, so a replay gives it all of the target's `startup`, which is 30 s by default. With idle time skipped, such a replay took 3.6 s. But the five replays of a certificate run in real time, and there it took 49 s on a loaded machine. The search waits for all five.

**What failed.** A coordinator that stops a replay after 15 s and ten times the job's usual cost, and forgets it, cut the standstill from 35 s to 15 s for all of six seeds. But it also threw away the failures of a controller that hangs in half of its replays on every machine.
Those must count against a certificate, and until the replay has ended the two cases look alike. To count the stopped replay as one of the five, and a miss, would blame a controller that is within its `startup`, and leave the certificate a log short.

**Fix.** The stopped replay is replaced, and counts against the certificate all the same, as a flood already did. A batch with one such replay needs four hits of six, and with two it needs five of seven. So no batch passes that would have failed, and a bug that always comes back is always certified.
A replay in real time is stopped after 15 s and three times the slowest of at least three others that were no smaller. That happens twice for one trace at most, and on two machines for one job, which then avoids them (`health/stragglers.py`). The result's stated rate includes the stopped replays.

**What is left.** A third hung replay of one batch is waited for. So is one whose like take over 10 s anyway, or that has many rounds to play. [A later fix](a-stuck-task-held-a-search.md) stops four.

**A related change.** A machine earned trust as a whole, but was discredited one worker at a time, so a lying machine of 32 workers had 32 lives in each job. It is now discredited as a whole. A farm that cannot do without the machine still shuns the workers that were caught.

**Tests.** `test_a_worker_on_which_the_controller_never_starts_holds_no_search_for_30_s`, and `tests/farm/simulation/test_faulty_machines.py`.
