# A known bug inside a result

**The problem.** [A night on 600 workers](sorting-by-a-few-replays.md#on-600-workers) listed Kestrel's ten bugs as 24 entries, and two of those mixed bugs. Small farms listed four of nine bugs. A crash with no stack could not be matched. A rare bug that comes late had never been measured.

## On many workers

**The question.** Four cores get a dozen results in a night, and the spare and mixed entries came from a tail that took 122. Does an entry still mix two bugs, how many results does a part place, and what does listing by inputs cost in entries?
And what are the figures for Heron, Osprey, Gannet and a late bug, once a farm can pay for the first result of each bug?
