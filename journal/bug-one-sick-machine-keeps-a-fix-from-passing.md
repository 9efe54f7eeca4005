# One machine on which a build does not start can keep a true fix from passing

**This bug is open.**

**How it showed.** In the simulation a job of seven replays ran on four machines, on one of which the controller never starts. Two of the seven were recorded as spoilt by the controller.
A check of a fix reads that as "the new build breaks in another way", and is `inconclusive`, unless the old build's replays met the same machine.

**Found by.** Its author, while reading the code for other cases.

**Cause.** A machine is a suspect only after three setbacks in a row within one job, and those three count. A search can afford that. A job of replays is short, and each of its answers is evidence.

**Fix.** None yet. To make such a replay again elsewhere, and forget it, would let a build pass that fails to start once in ten times, which is worse. A sound fix holds the answer back, tries that same machine twice more,
and drops the three only if all fail while no other machine does. That needs a task which only one machine may take, and the scheduler has none. It was not built.

**Test.** `test_a_build_is_not_blamed_for_one_machine_on_which_it_never_starts` is expected to fail.
