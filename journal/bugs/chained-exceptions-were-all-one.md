# A death was named by the first exception of its chain

**How it showed.** Two bugs under one `except KeyError:`, or in one task group, certified each other.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** Reading stopped at the first error.

**Fix.** The name has every exception of the chain, with the fatal one first. A group stands for its members, and Java's causes count too.

**Test.** `test_a_death_is_known_by_all_of_its_chained_exceptions` in `tests/testbed/judging/test_telling_apart.py`.

**Cost.** A witness has a new optional field, `coarse_place`, by which it is compared with traces of earlier releases. Those traces still come back, and still cannot tell such bugs apart.
