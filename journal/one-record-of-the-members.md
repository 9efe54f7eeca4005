# One record of the members

## The problem

Each node merged the list of stores in its own file with the lists that it heard. After [the first fixes](bugs/any-callers-file-changed-the-stores.md), reading the code left five ways in which a file acted by accident, or nodes disagreed:

| Way | What followed |
|---|---|
| Any store that restarted with the new file, as after a crash, began the change | Healthy stores were shut out before their successors ran |
| So did the old machine itself, with `--listen` | The same |
| A worker with the new file went by it. So did a coordinator that started while no store ran | It took two healthy stores for replaced, and refused work once a third was down |
| An upload needed answers from four voters, but not that they knew its list | It could count a copy on a store of which no voter had heard |
| Two zones of one revision never merged | Stores disagreed for good, and each left a third copy to the other |

Any caller also passed on its file's `--erased`.

## The options

| Option | Why not, or why |
|---|---|
| An entry in the ledger, which a new command writes | Stores are replaced while the ledger waits. A restore or `--go-on` would also take the entry back. |
| One revision for the whole list, and the higher wins | Two changes in an old copy of the files would outrank a replacement, and bring its old machine back. To refuse that needs a second consensus beside the ledger's, with split votes to recover from. |
| The stores keep one record that only grows, and a quorum must have it | Taken. Two changes never conflict, so there is no vote to split. The steps in the manual stay as they were, and so do the ledger's model and epochs. |

## The rules

- Only a machine that a change brings in enters it in the record, as it starts. With `--listen`, a replacement first proves that its listed address leads to itself.
- A store with an empty disk [first hears the voters](bugs/an-empty-store-believed-its-file.md), and must be on [the host that was given its identity](bugs/an-edited-host-shared-an-identity.md).
- From its file, any other store takes only what the operator has said of the present members: zones, and `--erased`. Of the callers, only `winnow stores` passes the latter on.
- To every other node, its file only says where to ask.
- Work on blobs counts only if four voters answer with the very record by which it was done.
- Changes of a zone count [in the order in which they reach the record](bugs/a-fast-clock-fixed-a-zone.md), from any copy of the files. Where files of 8c64a323 give none, any store's file outranks a disk, and each store's own file decides its zone for all.

## What it costs

An upload waits for up to a second while the voters hear of a change. A replacement no longer takes effect when another store is restarted: start the new machine.

## Tests

In `tests/farm/storage/ledger/test_changes_of_stores.py`: `test_only_a_machine_that_a_change_brings_in_enters_it_in_the_record`, and the two tests after it.
`tests/farm/storage/blobs/test_membership.py::test_no_copy_counts_under_a_record_that_no_quorum_of_the_voters_has`.
