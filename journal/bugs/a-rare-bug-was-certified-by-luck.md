# A rare bug was certified by luck

**How it showed.** A planted bug that comes three times in ten, and cannot repeat, was certified in 26 of 60 searches. One batch passes one time in six, and 2683dbf certified 2 of the 60. Most of the results had needless inputs, and stated rates such as 4 of 6.

**Found by.** A comparison of the rules for a certificate with those of 2683dbf.

**Cause.** After a failed batch, the search fell back on one longer trace after another. Each got a batch if its own estimated rate was 35%, and a lucky hit or two were enough for that.

**Fix.** For an unreliable trace that is longer than the smallest, and has no known cure, the pooled rate of all failing traces must be 35% too. That gave 6 of 60.

**What failed.** The same rule for the smallest trace gave 3 of 60. But of 200 bugs that come every other time, only 179 then got an exact result, where the suite asks for 190.

**A second fix.** 8 of those searches' 60 batches still began with under 35% of hits. Now a plain count over the failing traces with the same inputs bars any unreliable trace that has no known cure, the smallest too. One that cannot repeat is replayed up to 24 times before it is given up. None of 54 batches then began under 35%, and 4 of the 60 searches were certified. With [more misses for each input](a-flaky-bugs-input-was-called-needed-too-soon.md), 192 of the 200 bugs that come every other time got an exact result.

**A third fix.** That count left out the forms that never hit, and exempted a trace with a cure, so it broke promise O2. To bar such a trace would cost every narrow race its result. So it now earns its batch: it is replayed until 35% of all replays with its inputs have hit, and is given up after 48 misses of its own.
A bug that needs all of 16 orderings owed 29 or 30 further hits, in searches of about 145 replays. Races with two or three orderings owed none, and 25 bugs that come every other time took the same 303 replays on average as before. Of 200 such bugs, 192 still got an exact result.

**Cost.** Such a bug mostly ends with an uncertified trace. The 26 certificates cannot be had back in truth: each further one takes further batches, until one passes by luck. The user loses only that word: 55 of the other 56 searches hand over a trace with its rate, and 54 of those are exact.

**Test.** `test_a_rare_bug_is_not_certified_by_giving_one_trace_after_another_its_batch` and `test_a_rare_bug_gets_no_batch_while_under_35_percent_of_its_replays_have_hit` in `tests/minimize/test_luck.py`.
