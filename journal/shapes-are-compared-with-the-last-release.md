# Shapes are compared with the last release

## The problem

[Only messages were pinned](messages-that-can-roll.md). The ledger's records and the API's answers changed between 984b4db8 and 8211b88c with no new number, and [an upgrade passed a faulty build](bugs/an-upgrade-changes-an-answer.md).

## Keeping two releases apart

| Option | Why, or why not |
|---|---|
| Keep unknown fields at any depth, and let both releases serve | It saves the field, but the old coordinator still leads the night without making its checks |
| A format for each record, raised only where a new field is in use | Somebody must judge each field's meaning, which is the judgement that failed |
| One format, and an old coordinator stops at the first new record that it reads | It never reads a new kind of log, and on an idle farm both answer for ever, each with its own fields |
| **One format, and the first new coordinator stops the old ones** | It costs 3 s once, and works on the releases that are already installed |

The append goes to the log of tokens, because that log's readers already bear an append with no entry. In a job's log it would need no wait, but each reader of jobs would need a rule to skip it.

## Finding a change

| Option | Why, or why not |
|---|---|
| Compare with the last accepted shapes, as before | Each change between two releases would need a number of its own, and two changes that are each compatible need not be so together |
| Samples of old data | They prove more, but only for the fields that a sample has. The archives of whole farms stay for that |
| A list of the stored types | A new type is forgotten in the list as easily as in the number |
| **Compare with the last release, and find the stored types where the source decodes them** | It found 187 stored records and 86 in answers at 8211b88c, and takes 3 s |

A second file has the accepted shapes of the present build. It proves nothing by itself, but shows each change in a diff, and makes its author read the rules.

The pinned answers of 8211b88c mark six records as closed, since that release's client refuses further fields in them.

## Not covered

A change of meaning, a tighter limit on a length, the parameters of a query, and the JSON that commands build for `--json` themselves.
