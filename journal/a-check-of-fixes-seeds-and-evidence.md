# An independent check of fixes, seeds and evidence

The check worked from the manual, at 2db1a4d5 and a few commits later, on three busy cores. It did not read the code of `winnow fixed`, the search or steering.

## False fixes

A controller of 50 lines exits 3 s after a link of switch 2 goes down. Each build below was checked against that bug's result.

| The new build | Verdict |
|---|---|
| is truly fixed, or also computes in a thread | fixed |
| fails in 60% of runs | still there |
| fails 60 to 5,000 s later, by its event loop, a thread, an alarm or a child | still there |
| fails after a second of CPU time, or after 2 or 8 s of an outside program's ticks | still there |
| fails at another switch, or only once it has been up for 2 s | fixed, as at 984b4db8 |
| fails only after 100 s of uptime, or at a link's second failure | fixed, which is [a stated limit](../docs/limits.md#a-bug-that-has-moved-out-of-reach) |
| fails in 60% of runs in real time, and never with time skipped | **fixed in 2 of 6 checks** |

The last was new. Only one of the seven replays was in real time, though the verdict's rate counted all seven. Since 0d6f71bc seven are, and that build was still there in 6 of 6 checks.

No limit gave "fixed" in 11 tries of `fixed`, `regress` and `bisect`. But `bisect --max-seconds 4` waited 25 s for its build command.

## A seed makes seven replays one

The same controller, beside Redis, drew a random number at its start that decided whether it had the bug. A steered run made that a result of 5 in 5, which named its seed and its rate without it.
Each new build kept the bug, and only drew some other numbers first.

| The bug's rate | Called fixed |
|---|---|
| 30% | 0 of 6 |
| 8% | **1 of 8** |

The replays with the recorded seed all draw the same number, so they are one sample. Only the 26 with fresh seeds count, and a bug of 8% passes those 11% of the time. [That is mended](steered-runs.md#why-a-correct-controller-does-not-fail): such a check is now inconclusive.
After that change, the build that had passed and one more were still there, and the true fixes of both rates were fixed.

## Results

Seven results of the samples were accepted by `winnow verify`: four of Kestrel and three of Osprey. One of each came from a trace of 984b4db8. Each was replayed on the correct build, up to six times, and none failed there. A search of Gannet had no certificate after 240 s with two jobs, since each real-time replay takes a minute. Carried on with five, it wrote an early result after 89 s more, which outlasted an interruption and passed those checks too.
Their bugs were not compared with the recorded ones beyond the violation. The correct builds passed five short fuzz runs: one of Kestrel, and two each of Osprey and Gannet, of which one each was steered.

## Evidence and nights

- `replay --keep` ended with an internal error on a target of routers, whose machine 0 runs nothing. That is mended, and tested.
- It kept cores of Go and of the JVM that `gdb` opens. A full or read-only folder gave a clear error and status 2, and Ctrl-C left an empty folder.
- When two threads of a JVM fault at once, the second one's remark lands inside the first one's last line. Most replays then count as another crash, as at 984b4db8.
- After `night --detach`, `status --wait` exits with 0 for a night that has failed, and a repeated command starts another night after midnight or a commit. The command now says how to get the night's exit status.
