# Where the time goes, with fewer turns

## The question

[The last table](where-the-time-goes-after-overlapping.md) blamed the number of replays in a row. Since then a search needs [fewer of them](fewer-replays-in-a-row.md), in a model and with real replays on an imagined farm.
Neither has slow machines, workers that must first stop fuzzing and load a trace, or coordinators that plan for seven searches at once. Is the slowest of 40 searches within 35 s and 8,000 worker-seconds on 600 real workers, for traces that nobody has tuned on? And what does the loss of a zone add?
