# What an earlier commit had written was misread, and nothing noticed

**How it showed.** On a farm of efcab87, a bug lost its id and its title, histories gave 500, results did not verify, and open jobs were taken up every ten seconds for ever. Those were mended by the move to format 2. A real farm of 422eb5c, stopped in the middle of a night, then showed two more: a search that had reached its orderings failed with "attempt 29 answers for another subsequence", and the night went from 13 runs to none.

**Found by.** An independent review of `422eb5c`.

**Cause.** A selector had gained a sixteenth field. MessagePack's header for it then takes three bytes in place of one, even if the field is not set, which changed the hash of every candidate with a selector. A book's totals had moved into a field with a default, so an old book was read as an empty one. No test read what an earlier commit had written to a ledger.

**Fix.** A candidate is hashed as plain data, whose encoding does not depend on its classes. An old book's totals are taken from where it kept them. Ledgers of both commits, and a result of each, are kept as fixtures. On the real farm, bugs kept their ids, titles, tickets and mutes, a token still worked, every history and page could be read, all ten results verified, and the jobs that were waiting for probes or being probed ended with results.

**Test.** `tests/farm/records/test_earlier_farms.py` and `tests/minimize/test_earlier_results.py`. They stand for `test_a_job_outlives_an_upgrade`, which needed the repository's history.
