# One machine on which a build did not start kept a true fix from passing

**How it showed.** In the simulation a job of seven replays ran on four machines, on one of which the controller never starts. Two of the seven were recorded as spoilt by the controller.
A check of a fix reads that as "the new build breaks in another way", and is `inconclusive`, unless the old build's replays met the same machine.

**Found by.** Its author, while reading the code for other cases.

**Cause.** A machine is a suspect only after three setbacks in a row within one job, and those three count. A search can afford that. A job of replays is short, and each of its answers is evidence.

**Fix.** To make such a replay again elsewhere, and forget it, would let a build pass that fails to start once in ten times. So the job holds the answer back, and tries that same worker again in replays that never count.
It drops the answer only once the worker is a suspect. The answer counts if a retry is judged, if a second machine fails too, or if the worker does not come for two minutes.

**Test.** `test_a_build_is_not_blamed_for_one_machine_on_which_it_never_starts`, and the three tests after it.

**Cost.** Each job that meets the sick machine waits for two more replays there. A build that fails by chance three times in a row on one machine has those replays forgiven, which happens to one in a hundred
of its failures if it fails once in ten times. One sick machine among only three is still held against the build, since the other two may not make all the replays. The verdict is then `inconclusive`. [A later fix](two-sick-machines-failed-a-job.md) covers two sick machines.
