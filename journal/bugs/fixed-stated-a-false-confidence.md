# `fixed` stated a confidence that it did not have

**How it showed.** `test_a_bug_that_has_moved_to_other_seeds_shows_with_fresh_ones` failed now and then. A bug that had moved to the other half of the seeds was called
fixed in 18 of 1,000 simulated checks at a confidence of 99.99%, and one that the original showed in half of its replays in 123 of 1,000 at 99%.

**Found by.** The test suite, and an independent review of `422eb5c`.

**Cause.** The result with fresh seeds, the original and a bug's other results were replayed as often as the *result's* rate asked for. A result is made
dependable, so that was twice. An original that missed twice on the old build was written off as saying nothing.

**Fix.** Each of those traces is now measured by the result's own rule: pairs of replays until the old build has failed seven times (at 99%). If it seldom fails
there, the new build must pass 26 replays, which show a bug that comes once in five. The verdict names such a trace, and the rate under which a bug may be left.

On an overloaded machine every clean replay of the result may be spoilt, and the check can then no longer pass. It used to try fresh seeds only once before it gave up, which missed such a bug half the time.
It now draws them seven times (at 99%), since a hit counts whatever the load.

**Test.** `tests/fixes/test_confidence.py`, and `test_fresh_seeds_are_drawn_several_times_though_the_machine_spoils_every_clean_replay`. The test that failed is unchanged.
Each of its builds fails with half of all fresh seeds, and the new one passes only if the old one fails 14 times first. Of the pairs in which either fails, one in three has the old one failing alone, so that has a chance of
3 to the power of -14, or one in five million. If the machine spoils every clean replay, the new build still gets 12 draws or more, and the chance is at most one in 4,096.
On three overloaded cores it failed in 1 of 18 runs with the single draw, and in none of the 11 that followed the change.

**Cost.** Seven pairs of each such trace where there were two, and up to 26 where the old build seldom fails. An original can be long.
