# Sharing cores among tests

**The problem.** The checks took 45 minutes on 32 cores, since every test was given four. The aim is 20.

**The limit.** The tests use about 28,000 core-seconds, which is 15 minutes of 32 cores. Installing, linting and collecting take three more.
A sample of the farm's tests showed no single hot spot: workers' children, timekeepers, blob servers and ledgers each took about a tenth.

| Design | What happened, in one run of each |
|---|---|
| 22 tests at a time, unpinned | 26.5 minutes beside other work, at a load of over 100. Four tests of replay failed |
| Groups of four cores, of which a test reserves one, two or four | stopped after 18 minutes, with the heavy tests unfinished. A quarter to a half of the machine stood idle, since most of them use under two cores |
| Pairs of cores, of which a test reserves from a quarter to two | chosen. About 35 minutes in all, in a fresh clone on a quiet machine, of which a tenth to a third stood idle |

In each of the last two, the heaviest and longest tests start first. That order was not measured apart.

**What went wrong.**

- Costs that were measured on a crowded machine made busy tests look light, and they then starved each other. Run `make costs` on an idle one.
- A test that starts a farm is light on average, and starts twenty processes at once. Such tests now share a pair only with each other.
- On two cores, the guide that checks a fix with `--jobs 4` overloaded itself, and two other tests took over two thirds of their time limit. They have four cores again.
- The tests of a large ledger had been measured while their fixture was failing, and got half a core each. They ran last, and one missed its deadline. Their rows, and those of a few other slow tests, were raised by hand, and the whole was not timed again.
- The search of OVN took 573 s of its 600 on four cores. It runs two jobs, so it now has two cores, and its limit for two cores. It took 660 s there.

## On a host that is three times slower

Fourteen tests failed on such a host, and none of the heavy ones had become slower than its row in the table of costs. They had only lacked room.

| Cause | Change |
|---|---|
| The check of a fix ran one replay at a time, in real time | [It skips idle time, on every core](a-check-that-skips-time.md). The morning's guide went from 262 s to 132 s, and the slowest test of a judge from 447 s to two of 48 s and 31 s |
| An idle local farm takes over half a core. Three copies of one test on two cores, which is such a host, starved nearly every replay, and their workers rested for up to 99 s at a time. None had a first result after three minutes, where one alone ends in 58 s | Tests that make many replays on a farm have four cores. The idle nodes' cost itself remains |
| A run of the farm's check played three or four long rounds under one limit of time. A profile of a coordinator and of a blob server showed no hot spot | `catching-up` (230 s) and `one-key` (299 s) were each played in two halves. An independent check found that less strict, since a round no longer met stores that had been through the others' faults. So they are whole again, and can still time out on a machine that is over twice as slow |
| Spin's verifier was compiled with `-O1`, and packed each state | `-O2 -DNOCOMP` reached the first million states in 8.7 s, against 14 s |

The first round that stood in for another waited for 200 traces, and so took as long as the round that it replaced.

**What is left.** Packing alone cannot reach 20 minutes. The tests must use less CPU, by sharing farms and recorded traces, and by cheaper replays and checks of fixes.
