# A lost blob that was no trace could not be put back from a backup

**How it showed.** `winnow stores` said to put the `LOST` blobs back, and `winnow submit` refused 4 of 27 with "this is not a trace". A search's history got 503.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** The ledger also names histories, plans, builds and packs. The only way to upload those was a restore, which replaces the ledger too.

**Fix.** `winnow submit` saves a file of a backup's `blobs/` as it is. That needs an operator's token, and no team gains a right to the file.

**Test.** `tests/farm/frontend/api/test_putting_back.py`.

**Cost.** One more route, `PUT /v1/files/ID`.
