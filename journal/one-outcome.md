# One outcome for every run

**The problem.** A run had three outcomes, and twelve flags in 48 files qualified them. Seven places decided by matching an English sentence, and each command chose its own exit status.
We knew that this had stopped working because the README's wrong answers grew while they were being fixed one at a time. For example, a run with no verdict was one of three things:
the controller's doing, held up, or neither. A campaign failed on the third, a timed night passed it, and nothing named it.

**The design.** Every run ends clean, violated, unknown or lost. Its reason, from a fixed list, determines which, and one table in `trace/outcome.py` gives the verdict on one run or on a tally.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Is the ending a field beside the reason? | No, the reason fixes it | With two fields, a hang could be marked lost, which is how hangs were made again until they passed |
| Does a summary store its outcome? | It stores the violation, the first obstacle and the machine's trouble, and derives the outcome | A stored outcome can contradict the violation. Derived, nothing can drop one |
| What becomes of "neither"? | Unknown, with the trouble noted. A run is lost only if other programs took the cores, and no loop or deadlock was seen | To call every troubled run lost passes a hang on a busy machine |
| A recorded violation that a freeze may have caused | It still exits with 1, which means "seen" | To demand a sound replay would withdraw most of Faucet's true findings, since only 4 of 18 replay at all |
| The same in a replay | No hit, but it is kept, and the command exits with 4 | It used to be erased, so one frozen hit and one miss gave 0 |
| An unjudged night's status | It stays 3 | 4 would be tidier, and would break scripts for no gain |
| Stored replays | Two unset fields are converted as an `Attempt` is decoded | Attempts lie in ledgers, logs and certificates, each of which would need its own migration |

**Does the stricter rule cost correct builds their verdicts?** We fuzzed Kestrel with its bugs off (`leaf-spine:8`, 1,500 events, new seeds) on one core, for 80 s beside each number of busy loops.
With 4 loops all 10 runs were clean, with 16 all 4, and with 40 the only run was lost. None was unknown. That is a small sample, and no farm of hundreds of workers was tried.

**A mistake on the way.** The first version called a run a hang whenever a replica had seemed to spin and had not been seen to stop. Two tests of replicas that are only slow caught it.
The search for a hang had waited until they caught up, but nothing told the watch for spinning. It is now told, and a spin on a troubled machine is called a hang only with proof.

## Runs that could not have failed

A lone run is unknown if it had no input, if an invariant judged nothing, or if an input's command never worked. The pytest plugin, `fuzz` and a night each had a part of that rule, in their own words.
It is now applied once, before the trace is written, so `show` and `report` agree with the command. A night's runs are short and make up for each other, so a night applies it to their sum.

A failure counts only if no fault of the controller was in force, since a store with no quorum rightly refuses a write. An input that may always fail is declared `refusable`.

## A run that ends under half a partition

A restarted process that was not ready under a partition of one channel was excused with a warning. A replay on another build then compared those warnings, word for word, with the recording's.
Now the run heals that partition at its end, and waits for the process. That needs nothing from the recording, so it works for old traces too, and the comparison is deleted.
The healing is no input and nothing is judged after it but readiness, so results keep their size. It costs up to `startup`, and only in such a run.

The old tests had used one toy, which never gets ready again, both as the process that must be excused and as the one that must not pass. They could not all hold. The first is now a process that really waits for the partition.

## An exit for lack of memory

A controller that exits while the kernel kills processes may only have lost a child. To raise an error, as for a process that is itself killed, would lose the trace of a real crash.
So the trace keeps the exit, and the run is unknown. The kernel's counter is for the whole machine, so another program's kill can turn a 1 into a 4, but never into a 0.
