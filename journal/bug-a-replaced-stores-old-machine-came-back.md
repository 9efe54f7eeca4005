# A replaced store's old machine came back, and knocked out its replacement

**How it showed.** A store was cut off, and replaced on another host. Once the cut had healed, the farm never became whole, and `winnow stores` blamed the new store. The loss of two others then stopped the farm until all five were back.

It could also lose data. While the replacement was down, the old machine served in its place. And after a power cut, the old machine of store1 started an epoch with its own disk as one of the five. With two other disks empty, 30 acknowledged writes were gone from the farm's ledger, though the replacement had them.

**Found by.** An independent check of the running farm.

**Cause.** The old machine has the same name and the same secrets, and no store asked whether the others still listed its address. NATS threw the two servers out in turns, as duplicates.

**Fix.** That the others list another address proves nothing, since a replacement meets the same until they have been restarted, and two replacements must vote before then. So each store remembers the addresses that it used to list, and calls them retired (`launcher/addresses.py`). A store stays out while more of the others have retired its address, or list another machine that is at work under its name, than list it. It then runs no NATS server, starts no epoch, and takes no part in one. It first asks whether the other address leads to itself, so a change of host names shuts nobody out.

When a cut heals, NATS can connect before the old machine has asked. So a heartbeat gives its sender's address, and the others ignore one from a retired address. The old machine is then in touch with nobody, applies nothing and sends no receipt. They also ignore the heartbeats and the cold starts of an earlier release under the name of a store that has moved, unless the listed machine runs such a release.

An independent check of that fix found three flaws, which are mended:

- The old machine's blob server still took uploads from a coordinator with the old configuration. About 25 of 40 traces had only two copies on the farm's stores, and the loss of two disks lost 6. Now the blob server starts only once the others have been asked, and stops while the store stays out.
- While one store was lost, a store that was to move left as soon as two others had been restarted, which stopped the farm. Now one that is confirming writes leaves only if its successor answers, or all four others are confirming writes. If it loses touch or restarts meanwhile, it still stays out, so the guide says to start the new store first.
- Two old machines counted in each other's favour, came in while two stores were lost, and stopped the farm. Now a store's favour does not count if one of those against has retired its address too.

**Test.** `tests/farm/launcher/test_replaced.py` has real stores, and `test_addresses.py` beside it has the rule. See also `test_a_store_does_not_answer_the_greetings_of_a_replaced_machine`.

**Cost.** Each store asks the other four for their reports twice a second. A new store waits until most of the others list it if the old one is still at work, or if it moves back to a host that it had before. A blob server starts up to 3 s later if other machines are silent.

## What is left

**This part is open.** NATS takes any server that has the secret. An old machine whose cut heals is therefore part of NATS's cluster until it has asked the others, which took under a second when it was measured. One that runs an earlier release never asks, so it still knocks out its replacement, though it confirms no write.

If the store was also replaced before the others were upgraded, none of them remembers the old address. The old machine can then stand in while its replacement is down, and counts as a bad disk. So can one that answers at the very address that the others list.

An old machine that hears from no other store cannot be told from a rightful one, which must serve its blobs while the others are away. So it runs its blob server, and when a cut heals it takes uploads from nodes with the old configuration until it has asked again, a few seconds later. Those blobs have two copies on the farm's stores until they are repaired. `test_an_old_machine_that_has_heard_from_nobody_takes_no_blobs` shows this, and is expected to fail. An earlier release takes such uploads for as long as it runs.

A password for the routes that changes with the addresses would shut any release out. It was not built, since the stores that are restarted in turn would lose their routes to the others.

`test_an_old_machine_of_an_earlier_release_does_not_disturb_its_replacement` shows the disturbance, and `test_a_machine_that_was_replaced_before_the_upgrade_loses_no_writes` shows the loss of 30 acknowledged writes. Both are expected to fail.
