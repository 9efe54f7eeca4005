# A clone of a store serves beside the original

**How it showed.** A store's folder was copied to another machine, and `host` was edited by hand in that machine's file. Both machines then served blobs under one identity. A node with the old file counts copies on the original, where nodes with the new file never look. So a trace can have two copies that they know of, until repair makes a third.

**Found by** reading [the fix for an edited host](an-edited-host-shared-an-identity.md), and then shown on real stores.

**Cause.** A store that brings its disk to a new address must be let in, since a farm has to outlive a change of addresses. A clone brings the same bytes.

**Fix.** In part. A store whose disk names another host than its file asks at that former address before it starts. If its own identity answers there, it refuses by name. That costs a moved store up to 1.5 s, once.

The original is usually stopped for the copy, and may come back later. That is still not noticed.

| Idea | Why not |
|---|---|
| Refuse every edited `host` | A farm that gets new addresses would need all its stores replaced, and only two may be at a time |
| The original asks at the address that the voters have for it | Two nodes may reach one machine by different addresses, so each keeps its file's. The record cannot say which is the later one |
| A move raises the store's incarnation | That is `--replace-store` without its guard against three old machines |

**Test.** `test_a_clone_of_a_store_on_a_host_that_was_edited_by_hand_is_refused`. `test_a_store_that_returns_after_its_clone_has_started_is_refused` is expected to fail.
