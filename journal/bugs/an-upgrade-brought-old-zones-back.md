# An upgrade brought old zones back

**How it showed.** Zones were corrected with 8c64a323, and the upgrade was the restart that should apply them. The old ones won, and 5 of 150 traces were lost with one zone.

**Found by** an independent attempt to break the fixes for replacing stores.

**Cause.** That release gives zones no revision, and [the new merge](zones-did-not-travel.md) settled a tie by the zone's name.

**Fix.** In a tie a store goes by its own file, and uploaders go by the stores. If stores disagree, `winnow stores` promises no zone. `configure --zones` then settles it, since it always raises the revision.

**Test.** `tests/farm/storage/access/test_members.py::test_an_old_disk_does_not_take_back_a_zone_that_has_no_revision`.
