# The keys of campaigns and nights did not outlast an upgrade

**Found by** an independent check of the upgrade at 8c64a323. The same `campaign --key` was refused, and the same `night` started a second one.

**Cause.** A stored plan has the default invariants of its time. A night's key was a hash of every field of the target.

**Fix.** A stored plan also equals itself with today's default invariants. A night's key leaves out all fields that have their defaults.

**Cost, and what is left.** The key changes once more with this release, as the changelog says.

**Test.** `tests/farm/records/test_encodings.py`.
