# Starting from a checkpoint

**The problem.** A coordinator read every record that any job had ever had, at 75 s for each 100,000 failures. The aim was 30 s and 2 GB, with 180 flooded nights behind it.

[Packs](duplicates-in-packs.md) leave about 2,600 jobs of such a night: 300 failures that came one by one, and 2,300 samples. That is still 470,000 jobs.

| Change | What it gains |
|---|---|
| A sample that only repeats a result is never given to the sorter. An hour after its night, its record moves to a blob, and its log becomes a pointer | 470,000 jobs become 70,000, by count |
| A checkpoint holds only the latest record of each job | about four fifths of the records go unread |
| The coordinator's SQLite cache is filled in one transaction | 82 s became 16 s, though the first run also shared its core |

We had guessed that decoding and sorting were the cost. A profile put two fifths of it in SQLite, where each statement's commit wrote its pages to a temporary file.

A checkpoint is worked out from the last one and the ledger, and is only a cache. A snapshot of a coordinator's memory would load faster, but every change to the sorter would then need a migration.

`python -m bench.farm.history` copies the records of a small simulated flood into a real store's ledger, which then has 1.6 million rows and 1.3 GB. It leaves the network out. In one run on a loaded machine,
a coordinator started in 16 s and 256 MiB, and listed the bugs in 0.81 s. Those nights have one bug and 16 classes each. Real ones have more, and each class costs about as much as a job.

**A store has no checkpoint.** It checks every row as it starts, since that is how it finds damage. That took 17 s here. What keeps it short is that duplicates and ended logs are no longer in the ledger.

**What is left.** The duplicates of earlier releases stay jobs, and are still read at each start, though only once each.
