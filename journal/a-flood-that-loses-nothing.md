# A flood that loses nothing

**The problem.** In a flooded night, a machine [gathered look-alike traces for 20 s](duplicates-in-packs.md) while its workers went on. [An independent check](a-check-of-packs-and-teams.md) wiped workers' disks, and lost 24 and 25 traces in two runs.
The nights said that they lacked none. They subtracted the traces taken from the violations reported, and a coordinator's death loses reports but no traces.

## What was chosen

1. **A worker makes no further run until the farm has saved its failing trace.** A destroyed machine takes at most the last run of each shift with it, and the night counts each such shift as cut off.
2. **A report names the trace that has no receipt yet.** The night looks each name up among its jobs and packs, so no other trace can stand in for it.
3. **The coordinator makes the packs.** Up to 512 KiB of traces travel within the worker's message. All that arrive during one upload share the next, and no trace waits for a timer. A larger pack is uploaded by its machine.
4. **The night's log drops a repeated trace by its id,** under the same compare-and-set that adds the pack. So a worker may pack a trace again and again, and keeps no pack on its disk. Each coordinator holds the ids in 8 bytes each.

A pack now mixes machines. Any machine but the first trace's finder checks it, and a further task checks that machine's own traces. If a check fails, each machine's traces are checked apart. Otherwise one liar could turn all others' duplicates into jobs.

## What each change gains

`python -m bench.farm.flooded_night`: six real stores, three coordinators that trust no single machine, and 750 stand-in workers under 250 agents, which share five machines' keys. Traces have about 1 kB. The disks were in memory, so `fsync` was free. Each was run once, on a loaded machine.

| Design | Cores | Length | Failures a second |
|---|---|---|---|
| Each machine packs what gathered during its last upload | 4 | 130 s | 44 |
| The coordinators do that | 4 | 130 s | 103, and 147 in the last third |
| The same (`93ce95f9`, `--rate 400`) | 7 | a night of an hour, which fuzzes for 54 minutes | 304 |

In that hour all 986,571 failures were counted, 99% of them under a bug within 9 s. The ledger's records came to 62 MB at most. A new bug that came three times was listed after 26 s, and the look-alike that is one failure in 500 after 23 minutes.
The coordinators used 1.2 cores in all, and 245 MiB each at most. Tests shared the cores for about a quarter of the time, and the rate then fell as low as 140. The stand-ins took two of the seven cores.

With traces of 220 kB, a real median, four cores of a heavily loaded machine took only 74 failures a second in a night of 130 s, and counted all 8,847. That run had the queue of offers below, and made 420 jobs where the two short runs above made 832 and 867. Its sampling had changed too.

`python -m chaos.flooded` broke nothing with seed 31204 on the first design (195 traces), nor with seed 51201 on the last (409 traces). The farm had every trace that was seen, so neither run tried what a night says of a loss. A simulated test does.

## What failed

- **We first removed only the timer.** A machine has 1.2 failures a second, so its packs held one trace. Each cost a blob, a write to prove the quorum, a read of its head, an entry and a task. Gathering works only where many traces meet.
- **A flood's first minute made 750 jobs, and not 300.** A coordinator dropped every offer beyond four. The worker waited 10 s for the answer, and then offered its next trace, which could no longer be packed either. Offers now queue.

- **A test found 927 of 928 traces.** The farm had them all. But a class whose failures all have jobs is under no bug, so the list of duplicates left its ids out, though it gives those of all other unpacked traces. It now gives them too.

## Ruled out without building

| Option | Why not |
|---|---|
| Compare the counts for each lease apart | a dead coordinator's own unreported traces would still hide its earlier loss |
| Count every shift that ends without a receipt as a lost trace | most of those arrive a moment later, so every crowded night would end unjudged |
| Send traces of any size through the coordinator | they share a connection with the heartbeats. Of 136 files of real failures, half had over 220 kB, and a tenth over 1.2 MB |

## The price, and what is left

A worker idles while its trace is saved. The stores cannot charge a machine for what a coordinator saves, so each coordinator allows it a tenth of its usual quota on top.

A lease reports new shifts within 2 s. If a coordinator dies sooner, and such a shift's machine is then destroyed with an unsaved trace, the night cannot count that shift as cut off. So a night that has lost a coordinator says that its count may be too low.
