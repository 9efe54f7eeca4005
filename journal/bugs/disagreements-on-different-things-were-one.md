# Disagreements on different things were one violation

**How it showed.** A disagreement on `table=acl` got a result that disagreed on `table=routes`.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** The groups under `per` were no part of the place.

**Fix.** Their words are, and the violation has a witness for each place. Values with digits stay masked, since a term or an index differs between runs of one bug.

**Test.** `test_a_disagreement_is_known_by_the_words_of_what_it_is_about` in `tests/testbed/judging/test_telling_apart.py`.

**Cost.** A witness has a new optional field, `coarse_place`, by which it is compared with traces of earlier releases. Those traces still come back, and still cannot tell such bugs apart.
