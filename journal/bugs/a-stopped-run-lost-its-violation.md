# A run that was stopped after its violation lost its trace, and the campaign passed

**How it showed.** A campaign's run had met a rare race, and its trace was being diagnosed when a submitted trace took the worker. The campaign passed, with not even a lost run. A SIGTERM to the worker did the same. With 100 MiB free and a trace of 55 MiB, Winnow's own second copy filled the disk, and the controller was blamed for that.

**Found by.** An independent check of the limits at 8211b88c suspected it, and a later one of the farm's core showed it.

**Cause.** A worker learned of a violation only from its child's answer. Everything that could end a request before that answer took the violation with it.

**Fix.** The child sends a notice as soon as a run has met a violation. From then on:

- the worker reports the run as `unconfirmed` in each call, so its job cannot pass even if the worker dies;
- a cancellation waits for the answer, for up to a minute;
- a disk that fills does not stop the child;
- any error leaves the run `unconfirmed`, and never lost.

A disk that is already nearly full at the notice still explains the violation, as before.

An independent check of that fix paused the worker's agent for 8 s. As it woke, it gave its task up before it had read the notice. A cancellation now reads the pipe first. The same check had a child pass its limit on memory while it diagnosed a complete trace. The worker now takes such a trace from the dead child's folder, without its diagnosis. So does an agent that was killed meanwhile, as it starts again.

**Test.** `tests/farm/worker/test_seen_failures.py`, and `tests/farm/simulation/test_seen_violations.py`.

**Cost.** A job that takes such a worker waits until the trace is complete, which took 0.6 s for 150,000 messages.
