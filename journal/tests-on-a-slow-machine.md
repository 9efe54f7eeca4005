# Tests on a slow machine

At dc5f8e4b the whole suite took 55 minutes on one machine of 32 cores, with 14 failures, and 32 minutes on 28 cores of another, with 5. Only two are known to have failed on both. So the first machine was two to three times slower, and a test must bear that.

Busy loops did not bring the failures back, since Winnow sees a wait for a core and allows for it. A busy host takes the time away unseen. Freezing the test's control group for three quarters of the time, in slices of about 8 ms, is more like that.

| Failure | Cause | Shown by | Fix |
|---|---|---|---|
| Folders nested 1,500 deep | The timekeeper matched each opened path against `*/+([0-9])/stat`, which backtracks | 4.2 s of its own CPU against 0.07 in the kernel | A plain pattern. The two cases went from 131 and 127 s to 40 and 22 |
| A client named all six stores as absent | Probably a pause of the client, after which every report was stale | A pause of 2 s gives that very message | It refuses early only once it has asked each store again |
| The same, in any test of a farm | Python's collector goes through all the collected tests | 0.28 s for 400,000 objects | They are frozen after collection |
| A busy spell ended in a violation | The toy controller crashed on a reset connection | 3 of 5 seeds | The toy bears resets |
| A command of 100 processes was taken to hang | Its own CPU time passed `grace`, so Winnow was right | It passes here with 300 processes, and fails with 500 | Its work is 0.2 s of CPU on any machine, about twice what it was |
| A caller that hangs up at once | 300 connections a second left the toy no rest, and Winnow rightly warned that it spun | Frozen, on one core | A quarter as many |
| Thousands of connections | They took longer than the scenario's wait of 20 s | The log | The wait ends with the crash |

Later runs showed four more races:

| Failure | Cause | Fix |
|---|---|---|
| An interrupt ended in an internal error | The testbed's clean-up was registered before all that it uses was there | The machines are built last |
| A part of a cancelled upload came after the abort, in 1 of 25 runs | The library aborts while other parts are under way, and a bucket may keep those | Parts go one at a time, and the last is awaited: 0 of 300. What that costs a large upload was not measured. A first try changed the mock instead, which an independent check found less strict |
| `verify` refused a doctored result for another reason | Two searches ended in different styles | The fixture makes pairs until they agree |
| A crash in the first start was a failed start | The toy crashed before Winnow had heard it. So did one of a single line, in five tests of the farm | They crash on the switch's answer. Winnow still calls so early an exit a crash or a failed start by its timing |

A wrong guess: that the collector had also frozen replays. A run switches full collections off.
