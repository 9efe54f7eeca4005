# Stores that were added to a full farm gave it little room

**Found by** an independent stress test at 984b4db8.

**How it showed.** Six full voters of 100 MiB got three more stores of 1,000 MiB. After another 102 to 110 MiB the farm refused all work again, with the new stores 93% empty.

**Cause.** An upload went to a blob's homes until they had only half of their reserve left. That was just where a voter was counted out of the quorum, so the three smallest voters capped the farm.

**Fix.** A store that is down to its reserve says so in each answer, and a client uploads to it only if the others will not do. A voter is counted out at a quarter of its reserve, which blobs never reach. Each part is needed: without the first, blobs take half of the room that was kept for the ledger, and without the second, voters that open jobs have filled stay out for good.

To have a full store refuse, and the client try again with leave to use the reserve, would need no hint. But each upload would first be sent to every full store.

**Tests.** `test_stores_that_are_down_to_their_reserve_get_blobs_only_if_no_others_will_do`, `test_voters_that_blobs_have_filled_go_on_once_three_added_stores_have_room`.
