# An upgrade lost what `prepare` had made in `{here}`

**How it showed.** A build that was upgraded from itself crashed for want of its configuration.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** The old build has a `{here}` of its own, which the upgrade left behind.

**Fix.** At an upgrade, all that was made there is linked into the new build's `{here}`, unless that has a file of the name. Python's caches are left, since they hold the old code.

**Test.** `test_an_upgrade_keeps_what_was_made_in_the_working_folder`.
