# Why the upgrade from 8c64a323 stops the farm

Promise S17 is that a farm works throughout an upgrade, unless the release says otherwise. This one says so. Halfway through, three stores are old and three are new, and a quorum of four needs both kinds.

| What a node of 8c64a323 does | What a new one would need, to work beside it |
|---|---|
| It refuses a list of stores with a field that it does not know, such as a zone's revision | A second encoding of each report, greeting and epoch |
| It enters any caller's file in its list of stores, and passes that on | To tell what an old store says from what the record has. Otherwise [that loss of traces](bugs/any-callers-file-changed-the-stores.md) reaches the new stores' record, which never takes anything back |
| It places blobs by the zones in its own file | To count uploads that no quorum has confirmed under [one record](one-record-of-the-members.md) |
| Of five voters, it commits with three | To start epochs by the old rule for as long as any store may be old, since the new one counts on four copies of each write |
| Its worker keeps a failing trace back for a pack | The old way of counting a night's failures beside the new one |

Each of these would be code only for old nodes, and three of them would keep a bug that loses data. A stop loses nothing: `tests/farm/operate/test_upgrade.py` opens a farm of that release whole, with its open jobs.

Between releases of one protocol the promise holds, as `test_a_rolling_upgrade_under_load_refuses_nothing_and_loses_nothing` shows.

The test of the upgrade from 8c64a323 reserves two cores again. It had been given four after its workers once rested on two busy cores until its 400 s were over. That could not be repeated: it took 36 to 44 s on two idle cores, 50 s with an endless loop on one of them, and 73 s with one on each.
