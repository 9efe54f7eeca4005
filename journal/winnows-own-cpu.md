# Winnow's own CPU time in a replay

Once [idle time is skipped](skipping-idle-time.md), a replay costs its CPU time, and about half of that is Winnow's. The aim was 35 µs for each event
of a long replay, where `efcab87` took about 95. **It was missed by far: a long replay now costs Winnow more than it did,** since the timekeeper takes
more than skipping saves. A small replay, which is what a search makes most, costs Winnow 0.63 of what it did.

## The figures

`bench.own_cpu` counts the Python process (planning included), the timekeeper and the reapers. It replays the whole of a failure of Kestrel's on 400 switches,
and only the cause of a small one. Each build had one core of an otherwise idle virtual machine. They took turns, three times each, on traces that `efcab87`
recorded from a seed that was not used in tuning. All 66 replays reproduced the failure.

```sh
PYTHONPATH=. taskset -c 2 .venv/bin/python -P ../new/bench/own_cpu.py out/corpus --seed 2601 --small-replays 10    # in each checkout
```

| | `efcab87` | With the clock, and the two changes below |
|---|---|---|
| **A long replay, in µs for each of 165,898 events** | | |
| Python | 90, 100, 111 | 68, 82, 85 |
| The timekeeper | | 47, 50, 51 |
| The reapers | 3.6, 4.0, 4.6 | 2.3, 2.7, 2.7 |
| Winnow in all | 93, 104, 116 | **117, 134, 139** |
| With the controller | 173, 192, 212 | 192, 229, 235 |
| Real time | 320, 338, 354 | 199, 242, 245 |
| **A small replay, in ms** | | |
| Python | 442, 425, 419 | 144, 141, 147 |
| The timekeeper | | 132, 128, 131 |
| The reapers | 121, 122, 129 | 67, 67, 68 |
| Winnow in all | 563, 547, 548 | 343, 336, 346 |
| With the controller | 964, 1,037, 995 | 728, 736, 737 |
| Real time | 2,941, 3,041, 3,012 | 745, 753, 758 |

The machine matters. On the one that was used for tuning (seed 1), the long replay cost Winnow 70 µs, of which 23 were the timekeeper's, against 57 in one
run of `efcab87`. We did not find out why the timekeeper costs twice as much on the other. All figures below are from the tuning machine, whose other cores were busy.

## Where it goes

The first wrong guess was that Winnow's cost is its Python process. That had fallen to 42 µs, which looked close to the aim, but nobody had counted the timekeeper.

Nine tenths of the timekeeper's time is in the kernel. In the long replay it was woken about 135,000 times by a stop of the controller's, since each timed wait
stops twice, and Winnow asked it 18,000 times to let time pass. A third of its time goes into reading the threads' states from `/proc`.

The Python process has no hot spot. The switches take 13% of it, the planner 12%, writing to sockets 10%, the gate 8%, the checker 6%, dialling 5%, and the collector 3%.

## What was changed

- **A reaper starts and ends sooner.** It does without the enums of `signal`, and without Python's tidying up at the end. The three of a small replay took 78, 81 and 87 ms
  before, and take 53, 54 and 56.
- **The timekeeper looks less often at a controller that stays at work.** Its pauses between looks doubled from 20 µs, but began afresh with each request, so
  every 2 ms of a start-up was interrupted about eight times. They now go on from one request to the next, up to 1 ms. The gain is small: the timekeeper took 66, 67 and 71 ms of a small
  replay, and takes 63, 64 and 67, in runs whose Python process happened to be 5% slower.

## What lost

Each figure is the median of three runs, which were spread over three cores. The same build gave between 68 and 82 µs at different times, so only the column that a design aims at tells anything.
The patches are in `bench/alternatives/own_cpu/`.

| Design | Python, µs | Timekeeper, µs | In all, µs | Small, ms | Why not |
|---|---|---|---|---|---|
| As it is | 46 | 23 | 70 | 214 | |
| Skips of 20 ms whenever no message is held, so fewer round trips | 45 | 21 | 68 | 187 | Winnow's own timers, and log files, would be served up to 20 ms late just after a piece of work |
| One stop for `epoll_wait`: the kernel keeps the timeout, and the timekeeper only interrupts | 45 | 19 | 67 | 207 | The timekeeper no longer sees the wait end, so its interrupt could cut a later call short |
| `SCHED_BATCH` for everything (`chrt -b 0`) | 45 | 19 | 67 | 202 | It changes how the controller's threads are scheduled |
| As it is, measured again beside the next | 51 | 22 | 76 | 214 | |
| 17 hot modules compiled by mypyc | 46 | 24 | 72 | 233 | It saves a tenth of the Python process, for a second native build of 40 s and code that must suit the compiler |

We had expected much more of mypyc. It was given the exchange, the gate, the poller, the switches' handlers and part of the planner, but no module that defines a msgspec record.
A first look after 200 µs and not 20 saved the timekeeper 4 µs in one run, and made the replay 4% longer.

## What could reach the aim

None of these, nor all of them together. The timekeeper would have to lose its stops and its looks. A long replay is busy for most of its time, so one way is
to run it in real time, untraced, when a free core matters less than its CPU time. Another is to move the path of a message out of Python. Neither was built.
