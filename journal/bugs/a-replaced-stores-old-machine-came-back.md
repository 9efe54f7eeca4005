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

Three ways to lose data were left after that, and are mended too:

- **The store was replaced before the upgrade,** so no store remembered the old address. Its old machine, of an earlier release, started an epoch without 30 acknowledged writes. Now a heartbeat or a cold start of an earlier release is taken only if the machine that is listed under that name has itself shown such a release, whether or not the store is known to have moved. Until then that store counts as lost. At first it was waited for, so that a blocked port of one old store kept an upgraded one from serving (`test_an_earlier_store_that_cannot_be_asked_is_not_waited_for`).
- **That old machine was upgraded too,** and then looked like a new one that nobody lists yet. But a new machine has an empty disk. So a store whose disk has data and no `addresses.json` stays out while more of the others list another machine than list it. At first an empty `ledger` or `blobs` folder counted as data, so that a new machine with a mount point there stayed out. Now only a copy of the ledger does, or a blob on a store that holds only blobs.
- **An old machine that had heard from nobody took uploads,** from the moment that its cut healed until it had asked again. So did the old machine of a sixth store, for as long as it ran, since only the first five asked. Now every store asks. It takes uploads only for 10 s after it has heard, with no objection, from two of the first five or from one that is confirming writes (`blobs/leave.py`). That costs a rightful store next to nothing, since no blob can be saved without two other stores anyway. It gives out its blobs all the while.

Three more faults came to light, the first in an independent check of the fix:

- A store that moved back to a host that it had before waited until most of the others listed it. While another store was lost, those could not be restarted without its vote, so the guide's steps stopped the farm. Now a store that has retired any address reads its configuration's file again, and does not call an address retired that the file lists.
- A store that was to move counted as needed only while it was confirming writes. So it left during an election, and stopped the farm if two others were away. Now it is enough that it stays in touch with two others. That also keeps in two stores that have moved, if the only other one that runs has an old configuration.
- `winnow stores --go-on` and a restore stopped all the other stores before one that stays out refused to take part, so a farm that worked was left waiting. Now they refuse before they stop any, and name the store. To leave it out unasked would drop its last writes, should it be the rightful machine.

**Test.** `tests/farm/storage/ledger/test_replaced.py` has real stores, and `test_addresses.py` beside it has the rule. See also `test_a_store_does_not_answer_the_greetings_of_a_replaced_machine`.

**Cost.** Each store asks the first five for their reports twice a second. A new store waits until most of the others list it if the old one is still at work, or if it brings along a disk that only an earlier release has used. A store of an earlier release that moves is not heard by an upgraded one until that lists it. A blob server starts up to 3 s later if other machines are silent. A store that is cut off from the others, or whose launcher hangs, refuses uploads after 10 s.

## A copy on an old machine of an earlier release

**How it showed.** Such a machine does not stay out, and took uploads from nodes that had the old configuration, such as the coordinator on that same machine. With the real earlier release on both, 19 of 40 acknowledged blobs had only two copies on the farm's stores. Repair makes the third within seconds if the replacement is up, and after two minutes if not.

**Cause.** Only the caller counted the copies. It seemed that no store could prevent that, since the other two get the very same requests as from a rightful coordinator that has not been upgraded yet. But they need not tell the two apart: they can count for both.

**Fix.** An upload says, in a header, at which addresses its caller lists the stores. If a store lists others, both in the configuration that it runs with and in the file as it is now, or if the header is missing, it answers only once two of the other stores that it lists have confirmed a copy (`blobs/counting.py`). A caller that has used the old machine finds the two stores slow, and sends the blob to further ones, as every release does. No store has to remember the old address, and it works for workers too. Now none of 40 blobs had under three copies.

An independent check of that fix found two faults for callers of an earlier release, which are mended:

- A blob of 400 MB was refused after minutes if one store was paused. The two sound stores gave up after 12 s, before the caller had asked a fourth. Now the wait grows by a second for each 5 MB, and the store sends `102 Processing` meanwhile, so that the caller does not take it for silent.
- A deleted trace was refused once if a store with its tombstone was lost, since the stores without one waited for copies that could not come. Now a waiting store asks the others for a tombstone, and answers as if it had one itself.

Having the store send the blob on by itself was built first. It needed more code, let a worker use the stores' own slots on other stores, and was no faster.

**Test.** `tests/farm/storage/blobs/test_counting.py`, and `test_an_old_machine_of_an_earlier_release_counts_as_no_copy_of_a_blob`.

**Cost.** Nothing for a node of this release that has the stores' addresses. Any other pays until it is upgraded or restarted, in every rolling upgrade from an earlier release too, since each of its copies is read back twice more. With five stores and the caller on four busy cores, a small upload took 48 ms in place of 12, and four callers of 5 MB each saved 2.7 GB a minute in place of 5.2. With the stores overloaded, a third to a fifth got through. While a store is frozen or cut off, each of its uploads may wait until the caller asks another, which it does after a second and one more for each 30 MB. An upload is refused if the other copies are not confirmed within 12 s and one more for each 5 MB, as when the stores cannot reach each other's blob servers. So a store that was given an old configuration by mistake does not count its replaced peer towards the three.

## What is left

**These parts are open,** and their tests are expected to fail.

**An old machine of an earlier release knocks out its replacement,** though it confirms no write and starts no epoch. NATS takes any server that has the secret, and such a release never asks whether it has been replaced. (One of this release is part of NATS's cluster until it has asked, which took under a second when it was measured.) Three ways to shut it out were weighed, and none was built:

- A password for the routes that changes with the addresses would cut the routes of the stores that are restarted in turn.
- It could be refused the ledger with which it catches up. But it asks just as `winnow backup` of its release does, and one that was only cut off need not ask at all.
- The replacement could tell it to stop voting, over and over. But then it would send the ledger's secret, for ever, to an address that may by now be a stranger's.

`winnow configure --rotate-secrets` does shut it out. The test is `test_an_old_machine_of_an_earlier_release_does_not_disturb_its_replacement`.

**A copy on an old machine still counts if none of the stores that take the blob knows better:** while the two others run an earlier release or have not been restarted with the new address, or if all three are old machines. In that last case no program of this release is asked.

**An old machine of this release can stand in while its replacement is down, if it has an empty disk and no store remembers its address.** It then counts as a bad disk. No rule can tell it from a new machine: both have an empty disk and a configuration that lists them, and the others list a machine that does not answer. And a new machine must vote at once, or two lost stores could never be replaced. The same goes for one that answers at the very address that the others list. The test is `test_an_old_machine_that_nobody_remembers_stays_out_with_an_empty_disk_too`.

**A rightful store stays out in two cases, in which it looks like an old machine.** Nothing is lost, but the farm stops if fewer than three are left, until all five have one configuration.

- The others have been restarted with a new address for it before the new machine was started, and it then restarts or loses touch. It gets the same answers as an old machine whose replacement is down. The test is `test_a_store_that_is_to_move_may_restart_while_the_others_need_it`.
- Two stores have moved, a third has been given its old configuration again, the other two are lost, and one of the pair restarts or loses touch. The pair gets the same answers as the old machines of two stores that have moved back to their first hosts. `winnow stores` now names a store that lists another at the wrong address, and it is enough to give that one the right file. The test is `test_one_old_configuration_does_not_keep_out_two_stores_that_have_moved`.
