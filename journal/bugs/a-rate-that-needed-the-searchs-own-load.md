# A result stated a rate that only the search's own load gave it

**How it showed.** A race for the CPU, minimized with three jobs on one core, was certified 5 of 5, and then came back 0 times in 10 alone.

**Found by.** An independent review of `422eb5c`.

**Cause.** All the replays of a search, the five of its certificate included, ran beside others. The other case of the same report, a rate that pooled both clocks, had been mended by stating the two apart.

**Fix.** On one machine the first two replays of a batch run alone, and if either misses then all five do. A farm spreads a batch over three machines instead. The load of other programs cannot be taken away.

**Test.** The last two tests of `tests/minimize/test_certified_rate.py`.

**Cost.** Two more replays' length in real time for each batch, during which nothing else is replayed.
