# A team read and ran another team's files by naming them in its own

**How it showed.** A team sent 44 bytes as a bundle: the head of a slim trace, with the id of another team's trace, result or bundle. Its download of those bytes gave the other team's file. A trace that was sent as a bundle, and named another team's bundle, could be replayed, and its controller printed that bundle's files.

**Found by.** An independent check of the teams at 8211b88c.

**Cause.** Each route asked whose the file in the request was. Only `POST /v1/traces` also asked whose the files were that this one names.

**Fix.** `farm/frontend/ownership.py` holds one rule: a team may use a file only if it has that file, and every file that this use would read. A download checks a slim trace's part. A replay checks the bundles of its trace and its build too, unless the trace was checked when it was acknowledged.

The same mistake was in two more places. A team's Python invariant runs in the worker's child, and so can forge what the child answers. The worker now takes no slim trace from it, and a finding gets no job if it names a bundle that its team never sent.

An independent check of that fix found a third. A build's variables can lead its judge to a bundle that neither the build nor the trace needs by itself. A worker now runs only bundles that one of those two needs.

To treat whatever was sent as a bundle as opaque would have been shorter, but would have left those forged files.

**Test.** `tests/farm/frontend/api/test_named_files.py`.

**Cost.** On a farm with several teams, a download reads the file's first chunk twice. The first replay of a result or on a build reads that file once at each coordinator.
