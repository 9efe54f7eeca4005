# A cheaper timekeeper

**The problem.** The timekeeper took half of a replay of Gannet, and three quarters of that was reading every thread's state before each skip. The aims were to halve a replay of Gannet and of Osprey, and to bring Winnow's share of the CPU under 30%.
**None was quite met.** Gannet came close.

## The figures

`bench.replay_cost` gives these CPU seconds, on one core of a busy virtual machine. Old is `16b1e021`, and new is `6fe2bf67`, which also has other savings in Winnow's Python. They took turns three times, and each figure is a median.
The same replay's cost moved by a third from minute to minute, so the shares are surer than the totals. The traces are of shipped triggers, which were not used in tuning, but for Heron's, which was.

| | All, old | All, new | Controller | Python | Timekeeper | Winnow's share |
|---|---|---|---|---|---|---|
| Gannet, `unsent-delete` | 23.0, 22.4, 19.4 | 18.1, 12.4, 9.9 | 8.7 > 8.5 | 2.1 > 1.1 | 10.5 > 2.8 | 60% > 32% |
| The same in real time, once | 39.6 | 20.9 | 9.5 > 10.6 | 30.0 > 10.2 | | 76% > 49% |
| Osprey, `inherited-key` | 10.2, 9.5, 9.3 | 11.0, 6.7, 7.1 | 5.6 > 4.9 | 1.5 > 0.9 | 2.4 > 1.3 | 42% > 32% |
| The same in real time | 11.1, 8.4, 10.6 | 9.1, 6.3, 6.9 | 5.5 > 4.6 | 2.5 > 1.2 | 2.5 > 1.1 | 47% > 33% |
| Heron, a whole fuzzed trace | 26.6, 27.1, 24.0 | 16.0, 14.5, 16.9 | 5.4 > 4.7 | 4.2 > 3.4 | 16.5 > 7.9 | 80% > 71% |
| Kestrel, `lost-update`, 15 replays | 1.01 | 0.78 | 0.53 > 0.42 | 0.23 > 0.18 | 0.22 > 0.13 | 48% > 46% |

Every new replay hit. Two old ones of Osprey missed.

## The roofline

The controller's own work was 40% of the old Gannet replay and 58% of Osprey's, where it is mostly Python's imports. So no timekeeper could halve Osprey. Only sharing a start can.

To look at one thread costs 5.2 µs by its `stat`, 2.8 by `syscall` and 2.5 by `wchan`, and to read a process's CPU clock 0.44. A stop costs the timekeeper about 30 µs. A timer that fires needs two stops, and a look at each thread that its process could have woken.
Gannet now takes about 60 readings for a skip, where it took 180. The 30 threads of the JVM that ran are the least that this design allows. Heron takes 60 too, at 25,000 skips, since few of its threads can be passed over.

## What each change gained alone

Each is one to four runs beside the build before it.

| Change | Gain |
|---|---|
| **Parked threads** (`sleep.c`). One on a private futex is passed over until its process has run or a signal was sent. The others are read by `wchan` | the timekeeper went from 45% to 24% of a Gannet replay |
| **Longer strides** (`strides.py`). Python is woken less often while the controller boots or rests, but at once when a port opens | Python went from 17% to 13% of a Gannet replay, and from 1.00 to 0.57 s of a Kestrel replay in real time |
| **No look just after a stop,** and fewer system calls for each stop | Kestrel's timekeeper 0.26 > 0.22 s. Nothing on Gannet |
| **Detours** (`detours.c`). A `stat` of an old file is not stopped. Those were 15,000 of Osprey's 27,000 stops | Osprey's timekeeper 0.95 > 0.46 and 0.61 s, and Kestrel's 0.22 > 0.18 s |
| **Lent bytecode,** since taken out, for a Python controller's own files | about 0.09 s of a Kestrel replay of 1 s |

[Trapping the processor's counter](bugs/the-kernels-other-times-are-not-skipped.md) cost up to 5% of a small replay, and is included above.

## What went wrong

- **We first took `/proc/ID/syscall` for the truth.** It passed every test. But `bench.false_skips` on two cores skipped 200 times in 13,819 waits: a thread that another core is waking is in no queue yet, and that file shows it asleep. `wchan` does not, and gave no false skip in over 300,000 waits. A test now has that case.
- **A parked thread can be woken in more ways than we thought:** by a child's end, SIGIO, a terminal, a process that shares its memory, or Winnow's own signal. Each is now seen, and some end the shortcut for the whole run.
- **Lent bytecode failed correct controllers.** One that loads every entry of its folder of plugins met a `__pycache__` there, and did not start. Python can keep its cache elsewhere only for all modules at once, which would lose that of its libraries. So the loan was taken out. The figures above include it, and its code is in commit `6fe2bf67`.

## What was not built

| Idea | Why not |
|---|---|
| Let timers that are due close together fire at once | It changes the order and phase of the controller's timers, which races hang on |
| Watch the descriptors of threads in `epoll_wait`, and pass those over too | A thread on another core may have taken its event and be running, before its CPU clock shows it |
| Stop no call on files | It undoes the mends of file times and of `/proc/uptime` |
| A detour for `open` | That call can block, and a thread that is cancelled inside a detour could not be unwound |
| Reapers in C | Since they are forked, they and the namespaces' keeper take only 0.04 to 0.09 s |
| Spare etcd its preallocation | It did not show in a profile. All of etcd was 5% of an Osprey replay |
| A class-data archive for JVMs | It needs the classes in a jar, and changes the JVM's options. A target's `install` can make one |
