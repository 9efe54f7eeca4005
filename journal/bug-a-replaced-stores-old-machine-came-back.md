# A replaced store's old machine came back, and knocked out its replacement

**How it showed.** A store was cut off, and replaced on another host. Once the cut had healed, the farm never became whole, and `winnow stores` blamed the new store. The loss of two others then stopped the farm until all five were back.

It could also lose data. While the replacement was down, the old machine served in its place. And after a power cut, the old machine of store1 started an epoch with its own disk as one of the five. With two other disks empty, 30 acknowledged writes were gone from the farm's ledger, though the replacement had them.

**Found by.** An independent check of the running farm.

**Cause.** The old machine has the same name and the same secrets, and no store asked whether the others still listed its address. NATS threw the two servers out in turns, as duplicates.

**Fix.** That the others list another address proves nothing, since a replacement meets the same until they have been restarted, and two replacements must vote before then. So each store remembers the addresses that it used to list, and calls them retired (`launcher/addresses.py`). A store stays out while more of the others have retired its address, or list another machine that is at work under its name, than list it. It then runs no NATS server, starts no epoch, and takes no part in one. It first asks whether the other address leads to itself, so a change of host names shuts nobody out.

When a cut heals, NATS can connect before the old machine has asked. So a heartbeat gives its sender's address, and the others ignore one from a retired address. The old machine is then in touch with nobody, applies nothing and sends no receipt. They also ignore the heartbeats and the cold starts of an earlier release under the name of a store that has moved, unless the listed machine runs such a release.

**Test.** `tests/farm/launcher/test_replaced.py` has real stores, and `test_addresses.py` beside it has the rule. See also `test_a_store_does_not_answer_the_greetings_of_a_replaced_machine`.

**Cost.** Each store asks the other four for their reports twice a second. A new store waits until most of the others list it if the old one is still at work, or if it moves back to a host that it had before.

## What is left

**This part is open.** NATS takes any server that has the secret. An old machine whose cut heals is therefore part of NATS's cluster until it has asked the others, which took under a second when it was measured. One that runs an earlier release never asks, so it still knocks out its replacement, though it confirms no write.

If the store was also replaced before the others were upgraded, none of them remembers the old address. The old machine can then stand in while its replacement is down, and counts as a bad disk. So can one that answers at the very address that the others list.

A password for the routes that changes with the addresses would shut any release out. It was not built, since the stores that are restarted in turn would lose their routes to the others.

`test_an_old_machine_of_an_earlier_release_does_not_disturb_its_replacement` shows the disturbance, and is expected to fail.
