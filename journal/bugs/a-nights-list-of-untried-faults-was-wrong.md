# A night's list of untried faults was wrong

**How it showed.** A night on Gannet said "Never: a hold of peers on client: aaab; … and 318 more". Another, whose two runs had both failed at an upgrade, said that it had never made one.

**Found by.** Nights on the samples, and an independent check of the operator's tools at 62aec971.

**Cause.** The fuzzer named a binary message by the first four letters in a row among its first 48 bytes. Those were often a piece of a UUID, random bytes, or a word that the limit had cut. And it read a burst only as it began the next, so never the one that failed.

**Fix.** A word is read to its end. It must have a vowel and a letter beyond `f`, and a short one must be set off from what comes before. A failing burst is counted. At first only its situations were, and not its inputs, so a night whose runs all failed at once still told of 0 faults.
Eight traces of Gannet now have 8 kinds of message between processes, where they had 53. Ten thousand messages of random bytes have 15, where they had 79. Whether bugs are found sooner was not measured.

**Tests.** `tests/fuzz/test_signs.py`, and `test_the_faults_that_end_a_run_count_as_tried`.
