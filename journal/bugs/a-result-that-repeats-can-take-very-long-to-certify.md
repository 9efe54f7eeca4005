# A result that repeats can take very long to certify

**How it showed.** The search for Faucet's crash on an idle timeout, which usually takes under three minutes, took 14 in one run and over 19 in another. Three of the certificate's replays hit within 28 s, and the others took 468 and 722 s.

**Found by.** The test suite.

**Cause.** The crash is not dependable in every short trace. Faucet draws a host's idle timeout at random. With 16 s the chosen trace crashed it, and with 12 s it did not, so 2 of 14 first rounds missed, and the search rightly made the result repeat. But every such result had 18 rounds, here of 52 s each, and a certificate runs in real time. Later rounds were also a far worse chance than the first: 2 of 20 hit.

**Fix.** A result has all 18 rounds only if they wait for at most three minutes together, or if its bug is rare enough to need them. Otherwise it has as many as a low estimate of the first round's rate calls for, and at least three (`minimize/evidence/repeating.py`). Those counts now give three.

Fixing the number when a trace was first repeated did not work. The rate was then known too badly, and a planted bug that comes three times in ten got five rounds. The number now follows the replays until the certificate is begun.

**Cost.** Such a result comes back somewhat less often than it would in 18 rounds. Its certificate counts that, since it plays the same rounds. A rare bug with long waits is still slow to certify.

**Test.** `test_a_result_with_long_waits_has_few_rounds_if_its_bug_mostly_comes_in_the_first` and `test_a_result_with_long_waits_still_has_the_rounds_that_a_rare_bug_needs` in `tests/minimize/test_rounds_in_a_search.py`.
