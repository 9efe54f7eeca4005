# The check of a fix replays every duplicate

**The problem.** A fix is the one experiment that tells a look-alike from the bug that it hides behind. Since [duplicates lie in packs](../duplicates-in-packs.md), the check gave 1,000 of them jobs, replayed those, and closed the bug.
A bug that is one in 5,000 of them was so closed with it four times in five. With a token that may only read, no other failure was replayed, and the verdict was still "fixed".

| Option | |
|---|---|
| give every duplicate a job | 8.6 kB of ledger each, for good, and each later request for the bug lists them all |
| close the bug, and list those that were not replayed as an open bug | every flood would leave an entry that nobody can close |
| **replay each by its id, and give jobs only to those that do not pass** | chosen. Each still costs a job of two replays |

The first two were ruled out on paper. The ids are asked for 1,000 at a time, and the classes take turns, so that a rare class is among the first. A reader's replays are made on the reader's machine.

**The price.** To replay a flood takes about twice the workers' time that it took to find. A night gives its known bugs 20 minutes, so after a large flood it leaves the bug open, and says why.
`winnow fixed` has no limit of time, and `--duplicates N` lets a user accept a sample. We did not make that the default, since nothing replays the failures of a closed bug again.

**A second hole.** A spot check that repeats a known result has a job, but stays in its count. The old check passed over it for having a job, and did not replay it as one either.
