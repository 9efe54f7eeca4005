# Large builds

## The problem

A trace carried its controller's files, up to 60 MB, and anything larger had to be a recipe that each
worker ran with the network open. A team's own build (a JVM, a virtual environment, a root file system)
fits neither: it is a gigabyte, it is new every night, and no registry has it.

## The choice

| Option | Why not, or why |
|---|---|
| Raise the limit | 500 traces a night would carry 500 GB, and so would every log |
| One blob for each file | Two nights' builds would share most of their bytes. But a virtual environment has 30,000 files, so a worker would make 30,000 requests, and a store 90,000 syncs. Not built |
| **One archive, named by its hash** | One request, and the blobs' own checks and repair |

The archive keeps the files' times. Setting them to zero would give a rebuilt folder the same hash,
but Python and the JVM then distrust their caches, and every replay would pay for that at each start.

The standard library's safe filter for tar files refuses links to absolute paths, and both virtual
environments and root file systems are full of them. So `trace/targets/archive.py` unpacks by itself, under
one rule: a member must be new, and must lie in a real folder that the archive made. A worker unpacks
outside its sandbox, so this rule has tests with hostile archives.

A farm refuses a trace whose bundle it does not have, since such a trace could not be replayed, and
promise 1 would be empty. "Has" is a record in the ledger and not a look at the stores: a put that
failed half-way leaves a copy that can be read, but only one.

## Measured

`python -m bench.large_build --megabytes 1000 --workers 6`, once, with the whole farm on one 8-core virtual
machine, and a build that does not compress. The blobs were still in NATS then.

| Step | Seconds |
|---|---|
| pack and unpack | 10.3 |
| the same, unchanged | 0.3 |
| submit, with the build | 14.0 |
| submit again, from a machine that never had it | 0.6 |
| minimize, with the workers' one fetch | 25.6 |
| fetch the result and the build | 5.1 |
| export as one file | 0.8 |
| three replays of that file, on a machine that never had the build | 13.2 |

With blobs out of NATS, and the whole farm on three cores (`--workers 3`), the submission took 10.3 s and the minimization 64 s. The rest was within two seconds of that.

The trace has 22 kB. Not measured: 75 machines fetching one new build at once. At 1 GB that is 25 GB
from each of three stores, so minutes on a 1 Gbit/s link, once a night.
