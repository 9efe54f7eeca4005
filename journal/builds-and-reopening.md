# Builds, and what reopens a bug

**The problem.** A bug came back whenever a failure was submitted after the check of its fix. So yesterday's trace, or a campaign that was still running
on the old build, reopened it, and no page could say where a bug began or ended.

## Which build is later?

| Option | Why not, or why |
|---|---|
| ask git | the farm has no repository, a target may have none, and a dirty tree or `--env` is a build too |
| by the time of submission | that was the fault |
| by the time of recording alone | a campaign on the old build that ends after the check reopens the bug |
| by digest alone: any digest that has not failed before is later | an unknown *older* build reopens it, and a revert, which has an old digest, never does |
| **by when the farm first has evidence of a digest and label, and by the time of recording** | kept. The sixteen cases in `tests/farm/triage/test_states.py` are the ones that decided it |

Our first rule compared the failing build's age with the age of the build that was found fixed. It fails on the commonest fix of all, a revert: the mended
build then has the digest of an old one, so the failures that it mends are "later", and the bug is back the moment it is fixed. A check therefore says
"this build is the newest, as of now", and ages are compared with the time of the check.

Two more rules were needed. A failure in the very build that was called fixed reopens the bug whenever it was submitted, since its minimization may end after
the check. And a night makes its build the current one, or a rollback with no label would leave the bug fixed while every run fails of it.

The label lives in the target, and not in each request. It then travels with every trace, campaign and result at no cost, and `submit` cannot stamp an old
trace with today's commit.

## Who decides, when replays run on the farm

| Option | |
|---|---|
| a job for each kind of question: fixed, regress, bisect | three more state machines in the coordinator, each to be resumed after a crash, and each a second copy of logic that the commands have |
| **one dull job, "replay this trace N times on that build", and the client decides** | kept. The same functions judge here and there, and the job is 80 lines |

The price is that a killed `winnow night` records no verdict until it is run again. Its requests' keys follow from the night's, so it then repeats no replay.

## `regress` has no control

`fixed` replays the old build in turns with the new one, since silence proves nothing unless the trace still works. `regress` leaves that out, which halves
its cost: each of its bugs has been through that check, and a wrong "clean" costs only that the night finds the bug instead. It records nothing, because a pull
request may never be merged. For the same reason the builds of its jobs take no place in the order of builds.
