# Skipping idle time

**The problem.** Every figure of the main job is a count of replays times their length, and most of a replay was nobody doing anything: start-up pauses, timers and `grace`.
During a night, the median machine of a full farm used 46% of its cores. The answer had been `speed`, through libfaketime. It was off by default, made the processor seem
slow, broke Python's `time.sleep`, and could not reach Go. [Racing only when idle](racing-only-when-idle.md) mended the second of those, for one target.

**The choice.** When every thread of the run is asleep and Winnow has nothing to read, the clock of all of them jumps to the next deadline. A small C program,
the *timekeeper*, does that. `src/winnow/testbed/clock/native/timekeeper.h` opens with a worked example, and [Time](../docs/time.md) is the user's page.
fluxcapacitor is the nearest prior work. Shadow also orders threads, which makes it a simulation.

## How to get between a program and its clock

| Option | Why, or why not |
|---|---|
| A preloaded library | Go and static programs do not use it. That is what we had |
| A time namespace | Its offset is fixed once a process is in it |
| Hide the vDSO, and answer each reading of the clock from outside | A reading would cost a stop of some microseconds, where it costs some tens of nanoseconds. Not built |
| **Swap the vDSO at each exec** | Chosen. Every runtime finds it through one entry of the auxiliary vector. The stand-in calls the kernel's own and adds a number from shared memory |

## How to see and end a wait

| Option | Why, or why not |
|---|---|
| Seccomp notifications, which [divert connections](sitting-between-processes.md) already | They need no ptrace. But a process can have only one listener, and the reaper is it. A notification cannot change a call's arguments, and is not told when a call that it let through has returned, so a deadline would outlive its wait. To answer the calls itself, the listener would have to redo `epoll_wait` on borrowed descriptors, and it cannot wait on another process's futex at all. Nor can it reach the stack after an exec, to swap the vDSO. Not built |
| ptrace on every system call | Two stops for each `read` and `write`. Not built |
| **ptrace, with a seccomp filter that stops only timed waits** | Chosen. All else runs at full speed. It shuts out debuggers, so a run in real time is not traced at all |

A throw-away trial showed that this works. The real one differs from it in these ways:

- **The timekeeper counts every timeout itself,** and the kernel is told to wait for ever. In the trial the kernel kept its timeout too. Then a thread can wake in the middle of the look
  that is to show that all are asleep, and a wait until a given time has to be rewritten on the program's stack, which in Go is small. It would also rule out a clock that is slower than the machine's.
- **One timekeeper serves the whole run, and Winnow waits through it.** The trial had one for each process, and Python decided each jump. Now time can be skipped only during
  a call in which Winnow says how long it would wait, so the clock cannot run away while Winnow is busy or frozen. A timer that fires and sends nothing costs no Python at all.
- **Reapers and commands are traced too.** In the trial a command had to be counted as busy by hand, and lived on another clock than the replicas.
- **What cannot be seen stops the skipping.** In the trial, a timerfd of 1 s never fired while 30 s went by.

## Who is asleep

We had hoped that the timekeeper would know this from its stops, and that `/proc` need no longer be read. It does not know. A wait with no timeout makes no stop, and a thread
that has been woken makes its next stop only once it has had a core, which is just the case that matters. So the scheduler is still asked about each thread. But that is done in C,
begins with the thread that was last found at work, and is done once for each skip and not every 2 ms. The Python version stays, for real time and for a replica that spins.

Reading one thread's state takes 1.4 µs, so a look at six JVMs with 177 threads takes a quarter of a millisecond. That does not scale without end. Three toy replicas of 400 threads each, all ticking ten
times a second, took 26 to 32 s for a scenario that takes 7 s in real time: some thread was always due before a look had ended. Now the timekeeper gives up once its looks have cost 2 s more than it has skipped, and the scenario takes 15 to 20 s.
With one tick a second it takes 9 s. **Such a controller is slower than it was,** unless it is given `--real-time`.

## How far to skip

Winnow has timers of its own: an ordering's patience, a settle's quiet, a switch's redial, a log file to read. To make each of them declare its deadline would have touched every
loop that waits. Instead a skip is an eighth of the time since the controller's last work, at least 2 ms and at most 20 ms, and 2 ms while a message is held or slowed. A line's own `wait` is
exact. The controller's timers are exact too, since the timekeeper stops at each of them.

## Things that live in real time

A replica that asks a name server or a database outside the run looks asleep while it waits, and its timeout of 5 s would be over in a millisecond. To go over to real time at the first such call
would punish every program that looks up its own host name. So the timekeeper notes each socket that the run makes, and before a skip looks where the new ones lead. Nothing is skipped while
one leads outside, and after a second of that Winnow says so. It watches `socket` and not `connect`, because the reaper's filter takes `connect` first.

The same look hurries TCP between the run's own processes: Nagle's algorithm and a delayed acknowledgement hold data for 40 real milliseconds, which would be many skipped seconds.

*A wrong guess:* that a process and a descriptor's number name a socket. OVSDB closed one and accepted a caller under the same number, which then seemed to lead outside. Now the inode is compared too.

## Which replays may skip

A certificate is a claim about the real thing, so its five replays skip nothing. On one machine they overlap while they sleep (`minimize/local/sleepers.py`). Each attempt and each log say how much was skipped, and `verify` requires none. The kind of clock is no part of a
subsequence's identity. One method of the search's ledger chooses it, from the recorded entries alone, so that a resumed search and another coordinator choose alike.

A verdict on a fix is the same kind of claim. `regress` has no control that would show a bug to be invisible under skipping, so those replays are in real time too, but for a result's neighbours. That costs Faucet, whose `grace` is 80 s, ten times what it did.

## A clock for each replica

That was [built later](deciding-elections.md). Little stood in its way. Each process reaches the lead through a pointer in a page of its own (`vdso.h`), and the timekeeper owns every deadline but those of timerfds and sockets.
It would need a lead and a rate for each machine in the shared memory, the machine's number in `adopt` and in each thread, and that number in `now_ns` and `deadline_at`.

## What went wrong once it ran

| Seen | Cause | Mend |
|---|---|---|
| A test once skipped 1.1 s while Python was starting | Most likely this: a thread that has stopped for its tracer shows so a moment before the tracer is told, and on a busy machine the moment is long | Only a thread that has been paused counts as asleep while it is stopped |
| A shell loop of `/bin/true` was skipped over in 11% of 90,000 waits | The kernel calls a thread asleep for all the while that `wait4` clears a dead child away | A thread that has ever waited for a child is also looked up in `/proc/ID/syscall`. Then none in 105,000, and none in 200,000 for the seven programs of `bench.false_skips` |
| A Faucet candidate hit 16 of 19 times while skipping, and 0 of 6 in real time | A skip went up to 20 ms past a flow's timeout. Two flows that were due 3 ms apart expired together, in the other order. The batch in real time caught it, as it should | No skip goes past a flow's timeout. Then 0 of 14 |
| An independent check ran 22 ways to wait on both clocks | A timerfd never rang once its descriptor was copied and closed, or its maker had exited. An ignored signal made `epoll_wait` fail, since a tracee is sent those. A timerfd lost count. `times` and `sysinfo` stood still. Without `pidfd_open`, skipping went on half blind | Each is mended, with a test. [Time](../docs/time.md#what-is-covered) lists what still differs |

We had thought that only the controller's timers needed to be exact. Any timer of Winnow's whose *order* the controller can see needs it too.

## The figures

"Old" is `efcab87`, with Faucet's `speed = 10`. The builds took turns on the same cores, of 8-core VMs but for Osprey's searches, which ran on a busy 32-core machine. Seeds from 2001 on had not been used in tuning.

### Searches

`python -m bench.clock searches`, at `7eec722`, which still had the old search, so that little but the clock differs. The old build found each failure, and both minimized it.
Each ratio is the geometric mean over the failures that both certified. The aims were 3 and 2.

| | Failures | Until the certificate starts | In all | Seconds in all, old > new |
|---|---|---|---|---|
| Kestrel, 16 switches | 9 of 10 | **2.5** | 2.2 | 169 > 85, 167 > 88, 176 > 144, 384 > 110, 165 > 66, 69 > 19, 160 > 66, 219 > 90, 71 > 42 |
| Heron | 6 of 7 | **1.7** | **1.6** | 145 > 79, 471 > 305, 275 > 195, 612 > 644, 641 > 280, 235 > 113 |
| Osprey, three cores against one | 7 of 7 | **2.4** | 2.5 | 428 > 174, 321 > 235, 346 > 81, 261 > 209, 253 > 91, 248 > 60, 315 > 103 |
| Faucet, the scripted idle timeout | 3 of 4 | **1.1** | **1.0** | 176 > 192, 187 > 235, 344 > 223. The fourth was certified only by the new build |

Neither build certified the remaining failure of Kestrel, nor that of Heron, in 700 s. Faucet's row is of `4b6533d`, with the one-loop search. Its searches of longer traces were lost with their machine.

**The trial's factor of 3 to 5 did not carry over to what the fuzzer finds.** The old searches already kept their core about half busy, and the new ones keep it full, so about 2 is all that a clock can give.
What remains is CPU, and most of that is the controller's start-up. Faucet had a fast clock before, and its certificate now waits in real time.

Of the new build's 29 batches in those searches, 27 passed in real time: **93%**, where the aim was 98%. The two that failed were in the searches that ran out of time, where the old build reached no verdict. It failed 1 batch of 26.

### Fuzzing

`python -m bench.clock faults`, at `7eec722`: four runs of a minute on one core, with the planted bugs off.

| | Inputs for each second of a core, old > new | For each second of CPU | The core is busy | Winnow's Python, of the new CPU |
|---|---|---|---|---|
| Kestrel | 14.5 > 66.3 | 39.7 > 67.9 | 36% > 98% | 28% |
| Heron | 4.8 > 16.5 | 10.9 > 16.8 | 44% > 98% | 17% |
| Osprey | 2.8 > 6.1 | 4.8 > 6.3 | 58% > 98% | 18% |
| Three-replica Faucet | 3.1 > 5.3 | 4.4 > 5.3 | 71% > 99% | 18% |

Faucet gains 1.7 times, and is bound by CPU. A night in real time ran several runs on one core, so for a night the second column is the fairer one.

`python -m bench.hunting`, with `WINNOW_REAL_TIME=1` and without: one night each, of 0.9 or 1 core-hour on two cores, with seed 2611. One night is little.

| Bugs found (certified) | Real time | Skipping |
|---|---|---|
| Kestrel, of 10 | 7 (5) | 10 (9) |
| Heron, of 8 | 3 (3) | 5 (5) |
| Osprey, of 4 | 3 (0) | 4 (0) |

### Lost hits and false alarms

`python -m bench.lost_hits`: Kestrel's ten triggers failed 193 of 200 times on each clock, and Osprey's four 72 of 80 on each. Six failures of three-replica Faucet that were found while skipping came back in 14 of 24 replays
with it (4 were inconclusive, for reasons that were not kept), and in 7 of 12 in real time.

| With the bugs off (`bench.hunting --no-bugs`) | Core-hours | Violations |
|---|---|---|
| Kestrel, at `622accc`. An earlier run was lost unread with its machine | 3.6 | 0 |
| Heron | about 4 | **1** |
| Osprey | 4.5 | 0 |
| Gannet, before its ZooKeeper synced by whole snapshots | 5 | **1** |

Heron's was certified in real time, so it was not the clock's doing. The fuzzer had moved a host at the end of a hold of heartbeats, when no replica had a majority. It no longer does, and the last 0.9 core-hours are from after that.
Gannet's did not come back in 8 replays. Its trace shows two members of ZooKeeper in one round of an election, each waiting out a back-off that had grown to 25 s and more, so that a leader came 61 s after the last input. `grace` is 60 s.
That looks like ZooKeeper's own behaviour, and is not mended.

The hunt was made again after the clock's last mends, at `868a1ea`, on 8-core VMs, with seeds from 2701.

| With the bugs off | Core-hours | Violations |
|---|---|---|
| Kestrel | 1.4 | 0 |
| Heron | 4.5 | **1** |
| Osprey | 0.7 | 0 |
| Gannet | 4.6 | 0. In 22 of its runs Winnow gave up skipping, because looking at the JVMs' threads cost more than it saved |

Heron's was certified in real time, twice, so it too is not the clock's doing. It is a bug of Heron's that nobody planted: the master is paused, a host announces itself at its port, the host
moves, and the old master resumes. It then reads the old announcement, stamps it with the present time, and so overrules the move for good. It [has since been mended](the-fuzzers-night.md).
