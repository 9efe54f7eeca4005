# One judge

**Problem.** A replay's verdict was made by its player, and then amended by five rules in a function of 127 lines: clean rounds, unfair cuts, races, upgrades that never came, and stops for a developer. Each amendment had to know what the others left behind. A recording's verdict was spread over six methods of `Run`, each of which set `obstacle` if no other had. Neither could be tested without a running controller.

**Decision.** A run only notes facts. `testbed/judgement.py` turns them into a doubt and an obstacle, for recordings and replays alike. `replay/judgement.py` adds whether the bug came back, as one ordered list of rules. Both are pure, and their tests take no process.

| Option | Why not |
|---|---|
| Judge the trace file itself, as Jepsen judges a history | Not built. The facts include the machine's load, the gate's state and the invariants that were checked, which a trace does not hold. Storing them needs a new format |
| Keep the amendments, and only move them to one file | Not built. Their order would still be implicit |

**What changed in behaviour.** A replay's cause is now the explained one that its log already had, so a busy spell that may have been an endless loop is `hang` in both. A hit that is turned into a miss no longer carries a hit's timing. A clean recording is now stopped before its trace is completed, as a failing one was.

**What is left outside.** A settle still decides, as it waits, whether a violation has outlasted `grace`, since that decides how long to wait. A failure that Winnow's own network, clock or files may have caused still ends the run at once with an error, and does not pass through the judge. A crash's random words are still marked by a callback.

| Lines | Before | After |
|---|---|---|
| `testbed/run.py` | 783 | about 460 |
| `Replayer._attempt` | 127 | 69 |

The packages did not get smaller by this. Nothing was timed.
