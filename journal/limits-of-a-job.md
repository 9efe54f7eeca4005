# What one controller may take of a worker

## The problem

A controller made 1,500 nested folders in its `/tmp`. Python removes a folder by recursion, so the worker's clearing up raised
`RecursionError`, and so did every later start of that worker. One buggy controller could stop a whole farm for good.

Reading the code for that showed a second way. A controller that filled the disk made its worker refuse tasks for lack of room. But the
controller's files went only when the next job began, and no next job was taken. Nothing limited memory or processes either.

## The options

These were compared by what each does at the limit, and not by measurement.

| | At the limit | Why not |
|---|---|---|
| A control group for each job | the kernel kills a process | The worker runs without root, and many machines and containers give it no group of its own. A killed replica also looks like a crash |
| `ulimit` on address space and file size | an allocation or a write fails | The JVM and Go reserve gigabytes that they never use. And a controller that is refused memory crashes, which Winnow would report as a bug |
| A `tmpfs` of a fixed size | a write fails | The same false crash, and `fsync` would cost nothing, which changes a store's races |
| **Measure from outside, and stop the whole task** | the task fails, and names the limit | A controller can overshoot for a quarter of a second |

The last was chosen, because it is the only one with which a limit can never become a verdict. The kernel's own limits remain behind it: on
threads at twice the worker's, and the order in which it kills when memory runs out.

The measuring belongs to the child and not to the task, so it goes on between tasks. It took the place of a watch for a full disk that ran only
during a task, and that let the controller keep its files. `/dev/shm` is now the job's own folder, and nothing else in the sandbox can be written, since files
in memory would have escaped both limits.

Folders are removed by Python, and what is left by `chmod -R` and `rm -rf`, which have no limit on depth. Nesting is not an offence: such a job runs.

## What the sabotage found

To show that the new check can fail, it was run on a farm with the measuring taken out. The greedy controllers then merely never listened. One such job was
still being retried after 20 minutes, with a sound worker idle beside it. A worker that has failed twice in a row is not believed, so that a broken one cannot fail a
job. But the job kept going to the two workers that had its trace loaded, and so collected no failure that counted. Workers that are not believed now get a task last.

A test of a disk that is full for a moment then failed one time in six. The spare child had a watch of its own, which could notice the full disk first, while the child that
had met it heard nothing. A child is now watched only from its first task on.

## A wrong guess

The limits were first to be each worker's share of its machine. On a disk of 8 GiB with eight workers, that is too little for a night's four runs of
a controller on etcd, whose logs are allocated ahead. Blaming a sound job is worse than a late stop, so the defaults are fixed, and generous.
