# Where the time goes, at the release

## The question

Since [the last table](where-the-time-goes-with-fewer-turns.md), replays, the search on a wide farm, the blob servers and the order of a night's work have changed. Each was measured on one machine, where 40 searches queue for the cores and the stores share them.
Is the slowest of 40 searches now within 35 s and 8,000 worker-seconds on 600 real workers, with other traces in each run? What does the loss of a zone add? Do six coordinators hold 10 GB of uploads a minute? And does a short night that loses a zone leave a short list?

The scripts were first tried on three workers' machines, where `backup --reclaim` was also run on a farm that had done real work.
