# Scheduling by machine

## The problem

The target is 500 searches of eight teams on 250 machines of 32 workers. In simulation, three coordinators kept such a farm 35% busy. To place one worker, a coordinator walked every job of the farm.
Each bulletin made it sort and try every idle worker, and named every worker. A job with room in its lease drew workers from all coordinators at once.

`python -m bench.farm.burst` was written to show this on real stores and coordinators. Its machines are *stand-ins*: each has its own key and connections, and moves traces of 2.8 MB, logs of 70 kB and answers of 5 kB, but a replay only sleeps for 1.4 s. The searches are real.

## Questions that only more machines can answer

A run of 500 jobs on 32 cores filled all ten coordinators' cores, and a search costs about 0.5 s of a coordinator. So the target needs some 24 coordinators, beside six stores and the stand-ins, which no one machine here holds.

1. With 24 coordinators, do 500 jobs take about as long as 40, or do the stores or the bulletins give way first? What does the loss of a zone cost? That takes 14 machines, with 88 cores.
2. Does the farm's latency hold with 600 real workers on separate machines, with TLS, and how long does the slowest of 40 real searches take? That takes 600 cores for the workers.
3. The first question's answer was that six blob servers give way, and then bury themselves in retries. With that repaired, and 18 further stores for blobs alone, does the target hold? That takes 32 machines, with 142 cores.
