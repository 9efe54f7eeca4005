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
