# An identity for each store

## The problem

A store was known by its address. `addresses.py` guessed from the others' configurations which of two machines was the rightful one, and [guessed wrong both ways](bugs/a-replaced-stores-old-machine-came-back.md#what-is-left):
an old machine with an empty disk got in, and a rightful one could be kept out.

## The options

| Option | Why not, or why |
|---|---|
| A key that the store makes, and keeps on its disk | A wiped disk would need an operator, and today it does not. |
| A secret key in a file of its own on each machine | Every store holds the secret with which an operator replaces the ledger, so it would keep no attacker out. It is one more file to deploy. |
| A command that commits the change to a running ledger | It cannot work while the farm waits, which is when stores are replaced. |
| An incarnation and a random key in the configuration, which the new store announces | Taken. Lists merge by taking the later incarnation, so no old file or disk takes anything back, and no other node needs a restart. |

The key is thus a name, and no secret. It tells apart two replacements that were issued from two copies of a configuration.

Addresses are not taken from the saved list unless the identity has changed. Otherwise a copy of a farm's folders, started on other ports, would call the original.

Nothing rests on the old machine's good behaviour. A vote is only ever the answer to a call that names an identity, and the tests run an old machine that never learns anything.

## What the model found

We first treated a replacement as a wiped disk: the same place among the six, in doubt. With one try to start an epoch the model agreed. With two it lost a write, after 4.7 million states. This is one way to that loss:

1. The new store1 starts an epoch with stores 2, 3 and 4, and they acknowledge a write. The old store1 still runs, cut off with stores 5 and 6.
2. Store4 loses its disk, and with it the news.
3. The old store1, and stores 5 and 6, are three that are sure. With store4 they go on.

The old machine is like a store that was reverted and does not know it. So a new list now needs a quorum of the *former* voters. Two stores can still be replaced at once, also after a power cut. A third needs `--go-on`.

The step from five to six has a rule of the same kind, which we did foresee: while the best copy is from an epoch of five, the sixth is no witness. The model loses a write without it.

The model has only one replacement. An independent check lost a write with two: a voter was away for both, two others got old disks, and both old machines returned, one of them wiped.
Those five see just what they would after a plain power cut. The wiped machine was one of the four that had saved the first replacement, so it is a third bad disk.

## What it costs

`host` can no longer be edited by hand to move a store, since that machine looks just like an old one. A change of voters takes one new epoch.
