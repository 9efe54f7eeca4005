# A bug that had only moved was called fixed, with no word of what was tried

**How it showed.** A timer that had gone to an hour, a race that had moved to between 100 and 105 ms, and a bug that now came once in forty runs were all called fixed, at "99% confidence".

**Found by.** An independent review of `422eb5c`.

**Cause.** The longest ending was 125 times the first, which is 25 minutes for a short `grace`. The delays between inputs were a tenth apart. And the verdict did not say for which rates its confidence holds.

**Fix.** The endings go on to more than an hour, while skipping idle time keeps them quick. If a delay of 96 ms saves the old build, its race is narrow, and delays are then tried
every 4 ms up to a second. The verdict names the rate, the delays and the longest ending that it covers. No finite number of runs can rule out every rate and every timer.

**Test.** `tests/fixes/test_moved.py`.

**Cost.** About 230 more replays for a narrow race, and one more long ending for a controller that sits idle.
