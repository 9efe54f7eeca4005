# A reader's trial in three languages

Can a developer who has only the manual get from a result to the faulty line, and have the fix confirmed in three minutes on four cores? The line was found in all three controllers. **Only the fix in C was confirmed in that time.**

## Method

The C controller, one process of about 120 lines, was written for the trial. The Go and Java ones are Tern and Gannet, each with one planted bug left in, unmarked. The failures of those two came from their triggers, and not from fuzzing. Their searches had been stopped before the end.

The reader was a model that had read only the manual. It got each source, trace and result, and opened the source only where the evidence pointed. It read Winnow's own source only after all three fixes were written. Each check was `winnow fixed RESULT --original TRACE --max-seconds 900`, run once for each row, at `38244ee2`, while the machine's other cores were busy.

## Finding the line

All three took under a minute of the machine's clock together, which says little about a person's time. No live debugger or `--step` was needed.

| | The evidence | Source read |
|---|---|---|
| C | The page pointed at the disconnection's log line, in the faulty function. The core from `--keep` gave the line of the crash | 25 lines |
| Go | "The entry at fault" showed "has connected" and then "has disconnected" for a live switch. The second line's place was one line below the fault | 46 lines |
| Java | "Step by step" showed a lost reply, a second node in the same queue, and a log line whose place was the fault | 66 lines |

## Checking the fix

| | Unchanged: "still there" | The fix | Cores |
|---|---|---|---|
| C | 1 s | fixed, in 16 s | 3 |
| Go | 11 s, on 2 cores | **inconclusive** at 900 s, after 14 of at least 118 replays | 2 |
| Go | | interrupted at 456 s to free the cores, after 6 replays | 3 |
| Java | 8 s | **inconclusive** at 900 s, after about 125 replays, with at least 50 to go | 2 |
| Java | | fixed, in **713 s**, at `d07bae61` | 4 |

No replay of a fixed build failed. The last check had a limit of 754 s, and Go was not checked on four cores. The Go result repeats for up to 18 rounds, although its first round alone failed in 4 of 5 replays. A fixed build plays them all, so each of its replays took about three minutes.

## What misled

| What | Now |
|---|---|
| The page said "5 inputs of 4", where the story said "1 of 4" | It counts added inputs apart |
| After "its connections stay open", the page's next line said "connection closes" | It says that the connection looks open to the replica |
| "The error, with its values masked: main" named a function | It says that this may be a stack |
| The manual's `gdb` command did not say in which folder to run it | It does |
| The crash was "in main", since three inlined functions are not named. Only the core has them, and the line | unchanged |
| "Crashes *while* a switch's connection breaks": it crashed at the next frame, after a settle | unchanged |
| "Why it fails" helped with none: C's two runs differed "in nothing that stands out", and the others had no passing run | unchanged |
| A check was silent for up to 220 s. Its total went from "at least 14" to 118, and "125 of at least 126" ended with 50 to go | unchanged |
| "So may one that needs both real time and the original", in a verdict, could not be followed | unchanged |
| ZooKeeper's calls appear as "kind 0x0e" | unchanged |
