# Messages that can roll

## The problem

[Two upgrades in a row](why-this-upgrade-stops-the-farm.md) stopped every node. The messages did have two version numbers, but nothing said which changes need a new one, and nothing checked. Comparing today's records with those of 984b4db8 showed that both ways of going wrong had happened again:

| Change since 984b4db8 | Effect |
|---|---|
| New reasons for a replay's outcome, under the same `WORKER_PROTOCOL` | An old worker still got tasks, and judged them by old rules. The number is now 8 |
| New fields in `Access` and `StoreAddress`, which refused unknown ones since people edit them in files | An old node cannot read a list of stores in which one has moved, or a new coordinator's answer to a join |

A third trap had not been met yet. Each store encodes a `Reply` itself and sends only its hash. With one further field, each upgraded store would differ from the quorum, and put its ledger aside as damaged.

## The options

| | Why, or why not |
|---|---|
| Nodes agree on a version, and encode for it | Code for old nodes in every release. A later release can still add that for one change, since an absent field tells it that a peer is older |
| Protocol Buffers | The same rules as msgspec's, with every record written twice |
| **Rules, and a test that compares the messages' shapes with a record** | No cost at run time. It cannot see a change of meaning |

[The rules](../RECIPES.md#a-message-between-nodes) are short. `Access` and `StoreAddress` now take unknown fields from a node, and `load_config` refuses them in a file as before. A worker of another protocol was ignored in silence, and now both logs say why.

`test_a_rolling_upgrade_under_load_refuses_nothing_and_loses_nothing` upgrades to a copy of the source with a further field in 23 messages and in a job's record, and a new kind of message to coordinators, to agents and to stores. Workers of both builds serve throughout.

One upgrade from the real 984b4db8 was made in the same way, with an upload every 0.3 s. All 117 were acknowledged and read back, and the slowest took 2.2 s. So `PROTOCOL` stays at 6, and the changelog says to move no store meanwhile.

## Not covered

The shapes of blobs and of the ledger's records were not in the comparison. [They are now](shapes-are-compared-with-the-last-release.md).
