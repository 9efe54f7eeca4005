# A certificate's five replays shared one seed

**Found by** independent checks of the search and of one run's verdict at 8211b88c, and by a review of what had become weaker.

**How it showed.** A crash that only Winnow's seeding caused was certified 5 times in 5, and so was a bug that comes at 8% of starts. Another result kept all the restarts of its recording, only because each moved the seed's stream on.

**Cause.** A result could name the steering seed or a hash seed, and all five replays then had it.

**Fix.** A trace that names a seed gets no batch, and no result is built or accepted if one of its logs was steered or two share a seed. A search begins with fresh seeds, and uses the recorded ones only to shrink a trace that misses without them. `winnow verify` says so if a result of an earlier release rests on a seed.

**Test.** `tests/minimize/test_fresh_seeds.py` and `test_a_bug_that_needs_a_seed_is_shrunk_and_handed_over_with_it_but_never_certified`.

**Cost.** See [the decision](../steering-proves-nothing.md#what-it-costs).
