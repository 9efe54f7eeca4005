# A store with a large ledger was killed, or given up, while it worked

**How it showed.** From about a gigabyte, the watchdog killed a store that was checking its ledger on a cold cache, and the store began again. An empty store was killed in the same way as it wrote the
ledger that it had fetched. Once copying a ledger took 10 s, `winnow restore --replace` failed or left the farm down, and a store that had missed a restore never returned.

**Found by.** An independent review of `422eb5c`.

**Cause.** Pulses came from SQLite's progress handler, which is not called during a check of its trees, a checkpoint or a sync. And a copy was set aside, emptied and committed on the event loop,
so the store answered nobody, and left its source waiting.

**Fix.**

- All such work runs in a thread (`watchdog.in_a_thread`). The store pulses while the kernel's counters show that thread reading, writing or being woken by its disk, and not at all while they stand still.
- A whole ledger is fetched into a file of its own, with no journal. The old one is set aside only afterwards, and a rename puts the new one in its place.
- A step of a cold start no longer has a limit of an hour.

**Test.** `tests/farm/storage/ledger/test_a_large_ledger.py` slows the disk down. `test_hangs.py::test_a_launcher_that_is_stuck_or_dead_is_replaced` has a thread that gets nowhere.

It was also run once on a real ledger of 4.9 GB, with 1,575,000 rows, which had been dropped from the page cache before each start. The five stores shared one disk, and three cores with several other farms. No store was killed.

| Step | Until whole |
|---|---|
| A cold start of five stores, of which one was empty | 771 s |
| The refill of a wiped store | 161 s |
| The restart of another store at the same time | 239 s |

`winnow restore --replace` was not run at that size.

**Cost.** None in speed: a refill writes the ledger once, where it wrote it twice. A store that replaces a ledger which differs needs room for three copies for a moment, as it did before.
