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

**What is left.** Packing alone cannot reach 20 minutes. The tests must use less CPU, by sharing farms and recorded traces, and by cheaper replays and checks of fixes.
