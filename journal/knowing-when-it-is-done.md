# Knowing when a black box has finished

**The problem.** A full run has some 400 settles, and a search has hundreds of runs. A fixed sleep
that is safe for an unknown controller (0.12 s) is 48 s of a run whose work takes 20. One that is too
short turns inputs that were meant to be apart into a race, and the fuzzer into a source of traces
that nobody can read.

**What was known.** An echo round trip says "idle" too early in up to 135 of 150 trials, and "all
threads asleep" in up to 27. The CPU clock, then every thread's state, then the clock again was never
early in 450. None of them can see a timer, and a controller that batches is idle in the middle of
its work.

## Options

| Option | Why not, or why |
|---|---|
| Read each blocked thread's timeout from `/proc/PID/task/TID/syscall` | Not built. A heartbeat is always due within 50 ms, so there is always a timer |
| Wait until the invariants hold | Ends at once after a `link-up`, and before a commit has reached the backups |
| No message for a fixed time | Heartbeats and polls never stop |
| **Idle, since the last piece of work, for longer than the longest pause seen within work** | Chosen |

The pause is measured on an *idle clock* that runs only while every replica is asleep with nothing to
read. So a loaded machine lengthens a settle and cannot cut it short, and the same clock serves the
gate's timeouts. On the sample controller, whose timers are 4 to 15 ms, it learns 14 to 19 ms, and a
settle after a link failure takes about 45 ms where the first, unlearned one takes 190.

## What failed

- **The 95th percentile of a dozen samples is their maximum.** One slow repair in a small recording
  taught a delay of 0.54 s, and its replay took 17.7 s for a recording of 6.3. Pauses of more than
  four times the 70th percentile are now left out, and so are bursts with a drop or a controller fault.
- **Twelve settles of patience, then none,** left small traces with a delay of 0.12 s for good. The
  floor now falls with each settle.
- **Ports.** They came from 20000 to 32000, "below the ephemeral range". On the first other machine
  that range was 16384 to 32767, the switches' own connections took the replicas' ports, and six of
  eight benchmark shards died at once. The range is now read from the kernel.

## Decided by reasoning, not measured

- A settle after the master was paused or partitioned waits for a takeover. No invariant is broken
  meanwhile, so it would otherwise end in 20 ms, and the election would fall into some later burst.
- `epoll` rounds timeouts up to 1 ms, which is the width of some races, so the loop waits in `select`
  on the epoll descriptor.
- Winnow acknowledges TCP segments before it looks at idleness. A controller that leaves Nagle's
  algorithm on would otherwise look idle for 40 ms with a message in its buffer.
