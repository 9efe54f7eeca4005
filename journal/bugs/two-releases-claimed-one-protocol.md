# Old and new stores could not talk, and nothing said so

**How it showed.** `winnow stores` exited with 0 on a farm of 8c64a323, so an upgrade began one store at a time, and each upgraded store waited. `winnow up` on such a farm rewrote its files, which the running release could then not read.

**Found by.** An independent attempt to break the fixes of the stores.

**Cause.** A store's address gained a field that the earlier release rejects, and the protocol's number stayed 4.

**Fix.** It is 5. `winnow up` refuses a running farm of another protocol before it changes anything.

**Cost.** Every node must stop for this upgrade. The case that showed it upgrades in turns regardless, so we fitted a copy that requires the refusal.

**Tests.** `test_a_store_that_cannot_read_the_revisions_of_zones_is_of_another_release`, `test_up_leaves_a_farm_alone_that_runs_another_release`.
