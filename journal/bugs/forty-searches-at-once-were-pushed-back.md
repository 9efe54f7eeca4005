# Forty searches at once could be told to try again

**How it showed.** While 32 traces for searches were arriving at one coordinator, a further one got 429 after a second, however small they were. 8c64a323 took 160. The farm is meant for 40 bugs that are found at once.

**Found by** an independent reading of the changes since 8c64a323.

**Cause.** [The fix for bursts](a-burst-of-searches-was-not-pushed-back.md) used one number for two things: how many searches are let in, and how many an urgent trace may have to wait behind.

**Fix.** Only memory limits how many are let in: 144 of up to 2 MiB, or 288 MiB of larger ones. Of those that have arrived whole, 32 are checked and saved at a time, and the others wait. On a real farm, one coordinator had pushed back 23 of 64 traces of 4 MB, and 29 of 140 of 1 MB. It now takes them all. An urgent trace among them took 0.8 to 1.2 s before, and 0.8 to 1.6 s after.

That wait at first had no bound. An independent attempt to break the fix sent 140 traces over a link of 100 Mbit/s to the stores. Clients timed out and sent them again, so only 15 were confirmed, against 79 before. A search now gets 429 after 8 s in that line. Of 140 traces of 750 kB, all are then confirmed within 49 s, where 50 had been.

**Cost.** A burst is pushed back later. Over 144 searches at once can still get 429, where 8c64a323 took 160. Winnow's own client then tries again.

**Tests.** `test_a_hundred_searches_that_are_uploaded_at_once_are_all_accepted`, `test_an_urgent_trace_is_checked_behind_few_of_the_searches_that_have_arrived`. Two tests of pushing back had counted on the 32. They demand the same answers, but now fill the room: one with traces that are only saved, the other with searches of 2 MiB and of 9 MiB.
