# How a replay is kept from starting after its verdict

The farm promises never to rerun a subsequence whose verdict is recorded. Compare-and-set keeps a
deposed coordinator from *writing*, but starting a replay is not a write. Two sleepers can still do it:
a worker that is frozen with a task in hand, and a coordinator that wakes and hands one out.

## Options

| | Costs | Why not |
|---|---|---|
| A lease for each coordinator, renewed every 2 s, with permits given on its clock | no write before a start | the ledger never deletes, so heartbeats would fill it; and safety would rest on two clocks |
| The worker asks the ledger just before it starts | a read from three replicas for each replay, and a ledger credential on every worker | it can be frozen after the read just the same |
| **A permit, given only after a write to the job's log, and good for 4 s from the worker's request, by the worker's clock** | one synced write before each start, shared with the entry that ends the replay before | chosen |

Only the third was built. The first was the plan until the ledger's interface was settled. With the
third, liveness can go over the bus, where a wrong guess costs only time. A coordinator that takes a job
over waits 4.5 s before it writes the old attempts off. With 8 s of silence before that, a job resumes
after 13 to 16 s.

## The simulation

The real coordinator and worker, asyncio and all, run on an event loop with simulated time. Each
callback belongs to a machine through a context variable, so a machine can be frozen between any two of
them, and each has its own clock. Stepping only the cores would have left out the takeover, which is
where the waiting is. A schedule takes about half a second. Two tests break the farm on purpose (permits
that never run out, status from the cache), and the schedules catch both.

The first 600 schedules found one bug, twice: `cancel` on a coordinator that had not yet read the job
failed an assertion. A further 3,000 (`python -m bench.farm.simulate --first-seed 1000 --schedules 3000`) had
45,670 faults, 6,555 takeovers and 275,744 replays, and broke no promise; nor did 2,000 more, from seed
10000, after the changes to the scheduler that followed.

## What the simulation could not find

- **uvloop's clock.** `loop.time()` is read once for each turn of the loop, so a process that is frozen in
  the middle of a turn wakes up believing that no time has passed. That was noticed while looking for a
  stopwatch for planning, not by a test. Nodes now run a loop whose `time` asks the kernel.
- **A broken worker fails fastest.** An independent check filled the disks of a third of the workers for
  10 s, and 23 sound jobs failed for good: six failures in a row fail a job, and the broken workers were
  always the free ones. The simulated workers could die or freeze, but never answered wrongly. Now a
  worker watches its own disk throughout a task, rests after any failure, and only its first failure in a
  row counts against a job while any other worker is sound. We had also let one "bad input" fail a job at
  once, which trusts one worker; that is gone.
