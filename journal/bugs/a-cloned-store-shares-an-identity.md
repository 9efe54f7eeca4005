# A clone of a store served beside the original

**How it showed.** A store's folder was copied to another machine, and `host` was edited by hand in that machine's file. Both machines then served blobs under one identity. A node with the old file counts copies on the original, where nodes with the new file never look. So a trace can have two copies that they know of, until repair makes a third.

**Found by** reading [the fix for an edited host](an-edited-host-shared-an-identity.md), and then shown on real stores.

**Cause.** A store that brings its disk to a new address must be let in, since a farm has to outlive a change of addresses. A clone brings the same bytes.

**Fix.** A move is a change of the members. A disk that starts at another host adds its former host to the record, and that is part of the store's identity. So the rules for a replaced machine apply as they are: calls and epochs name the new identity, a majority of the former voters must admit it, and blobs count only under a record that a quorum has. The model checks a replacement whose new machine brings any copy of the old disk (`MOVES`).

The original does not save its own entry once it has heard of the move. If it did, its next start would look like a move back. A store still refuses to move while its identity answers at the former address.

| Idea | Why not |
|---|---|
| Only ask at the former address | That was the first fix. The original is usually stopped for the copy, and may come back later |
| Refuse every edited `host` | A farm that gets new addresses would need all its stores replaced, and only two may be at a time |
| A move raises the incarnation | The files would not know of it, so the next `--replace-store` would issue the same one |
| A moved store counts as its former self in admitting the move | All six could then move with no operator. But four clones and one store, and their four originals and the last, would be two farms |

So if more than two voters move at once, the farm waits for `--go-on`.

**Tests.** `test_a_store_that_returns_after_its_clone_has_started_is_refused`, and the tests around it in `tests/farm/storage/ledger/test_changes_of_stores.py`.
