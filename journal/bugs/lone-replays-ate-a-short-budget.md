# A short budget was set aside for a certificate before anything had been shrunk

**How it showed.** A crash needed two inputs 8 s apart. With `--max-seconds 40` the search stopped shrinking at its first hit, certified all four inputs, and ended after 28 s. To shrink takes it about 5 s.

**Found by.** An independent check of a fix.

**Cause.** Since [two replays of a batch run alone](a-rate-that-needed-the-searchs-own-load.md), a batch takes three replays' length in real time. The search set aside half as much again, although nearly all of that is sleep, whose length is known.

**Fix.** The margin leaves out the time for which the lone replays sleep.

**Test.** `test_a_budget_with_room_for_only_one_slow_batch_is_first_used_to_shrink` in `tests/minimize/test_search_endings.py`.

**Cost.** A budget under three replays' length in real time, such as 25 s here, still gives no certified result. That is the price of the lone replays. The same command carries on from where it stopped.
