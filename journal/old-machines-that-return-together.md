# Old machines that return together

## The problem

[An independent check](a-check-of-four-of-six.md) lost a write. Store F was replaced while D was down, and then E. After a power cut, D met both old machines, and A and B with old disks.
None of those five knew of a later list, and five may go on.

Each change had been saved by a quorum of the list before it. But the old E was one of the four that knew of the first change, and once it was replaced, nothing protected its disk any longer.
So the case is one of a kind, and the kind needs no absent store. Replace three stores over three years, with the farm whole each time. Three old machines and two old disks are again five.

## What cannot be done

**No rule for starting an epoch closes this.** Take a farm whose power is cut at the moment when A's and B's disks were copied, and in which E then loses its disk.
Its five machines have exactly the disks and files of the five above, and R15 says that they go on. So the five above go on too, unless the farm has never let that state arise.

**Nor can a farm replace any number of stores without anybody's word.** After five replacements the old machines, with old disks, are a copy of the farm as it once was, which had to work.
The living stores can neither reach them nor check that they are gone. Somebody has to say so.

## The options

| Option | Why not, or why |
|---|---|
| Count an empty disk as a third suspect | An old machine with an old disk gets past it. A power cut with one empty disk would wait for all six. |
| Rank epochs by their list first | The true ledger would then always win. But the five would still give stale reads, and acknowledge writes that are dropped later. |
| Ask for all the other voters at each replacement | It does nothing about three replacements, and a lost zone could never be replaced store by store. |
| Refuse only in `configure` | That cannot know who is down, so it would have to refuse every second replacement. Two copies of a configuration get round it. |
| Admit a list only once it is saved by a quorum of voters that have no old machine | Taken. |

Of any earlier list, at most two places can then be filled by a machine that knows no better: by an old machine, or by a voter that was away. With two bad disks they are four, of which two at most are sure, so they wait.
`configure --erased STORE` is the operator's word, and takes a store off the count until its next replacement. `configure` refuses a third old machine, since no stores could admit that list, and `--go-on` is held to the rule too.

In the check's case the new E now waits for D. Its place counts as one of the two bad disks until then, as that of any store does that is not yet whole.
Two old disks on top of that are three, and can still lose a write, just as if E had only been wiped.

Our first design refused every epoch under a list that was not admitted. But lists spread by themselves, so starting the new E would have left four sound stores unable to change their leader.
Such epochs now keep their former voters.

## The model

`epochs.pml` now has two replacements and three lists. Its old machines may have any disk without counting as bad. They used to count, which is why it could not have found this.

The loss takes three starts of an epoch on eight machines. With a write in the model, none of our narrowings finished in a minute, even on five voters. `QUICK_TRIES` needs no write:
it asserts that each epoch takes its copy from the last one that ran. On six voters that holds in all 222,000 states, and breaks after 92,000 without the rule.
It leaves out starts that fail halfway, `--erased` and a third replacement. `test_quorum.py` goes through every mix of old machines and absent voters against the real rule.

The model now also refuses a change of voters as the code does. After that it lost nothing without the saved list of members, since the ledger's own epoch names the voters.
That list is needed only where an unfit store has saved it and no copy, so the check of that rule now has unfit stores.
Without the rule, that check loses a write within 15 s. With it, we stopped it after 200 s, unfinished and with nothing lost.

The checks of safety allow any number of crashes again. That took one of them from a few seconds to 5.2 million states. A crashed store does no more than a slow one until it returns,
so the larger checks put each crash off until then (`LATE_CRASHES`), and that one takes 4 s.

## Why a paused store cannot always keep its vote

R16 says that a store which was only paused or cut off never stops voting. With two stores lost, that cannot hold together with S2 and S4. Let S and T be cut off for a while, P stand still, R restart, and the last two be lost.

| | Harmless | Harmful |
|---|---|---|
| During the cut | nothing is written | P, R and the last two start an epoch and acknowledge a write |
| P | was paused | is reverted, with its memory, to the start of the cut |
| R | restarts with its disk | restarts with its disk from the start of the cut |

The four that are left have the same memory, disks and clocks in both. The harmful case has only two bad disks, so they must not answer. So they cannot answer in the harmless one either.
The same holds if R was paused too. After a long cut, a revert of P's clock is hidden in the drift that clocks are allowed, so no bound on the drift covers every length of cut.

A store may keep its vote through any pause only if a revert counts as both bad disks, or with more voters. The first would trade writes for time, so we kept the wait.
R16 does hold for one paused store beside two that are lost, and for any number once they have caught up.
