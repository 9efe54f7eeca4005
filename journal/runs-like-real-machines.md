# Runs that are like real machines

## The problem

Seven known issues blamed a correct controller, or passed the wrong code, because a run's files or clocks were unlike a real machine's.
Most had a detector that read the controller's log for words such as "cross-device link" or "no such file", so a silent program was blamed.

The rule now is that Winnow removes the difference where it can. Where it cannot, it knows from its own records that the difference was there, and a failure must then come again without it, or has no verdict. No log is read for this.

## The build

An overlay refuses a `rename` across its edge, and one of a folder that came with the build. The timekeeper made up for that by copying, and [untraced runs were misjudged](bugs/untraced-runs-were-still-misjudged.md).

| Option | Why |
|---|---|
| A read-only build | The manual has promised that it can be written, so stored traces of such controllers would stop replaying. A write in mid-run would also be a new false blame. |
| One overlay for the run's whole folder | It ends the edge, but not the refusal for folders, and it puts the state folders on an overlay. |
| A copy for every run | To copy and remove Osprey's 5,667 files took 1.0 s, and Faucet's 8,423 took 1.4 s (medians of 5, on a busy machine). On a starved one they took 6.3 and 7.9 s. That is too slow for each trial of a search, and a bundle may have 32 GiB. |
| **A copy, unless the build is large and the run is traced** | A traced run sees `EXDEV`, and is made again with a copy. An untraced run never has an overlay. |

The placeholders lead to the copy itself, since a rename never crosses a mount, not even between two mounts of one disk. The copy is also mounted at the layer's path, which `install` may have written into its scripts.
A replay in real time that orders no timers is not traced, so it pays for a copy, unless the build has over 512 MiB.
The first fuzz run of a process that meets a refusal after its start has no verdict, where the timekeeper used to make the rename. That is the price for deleting `renames.c` and both `refused_names` files.

## An upgrade's two folders

[The symbolic links](bugs/an-upgrades-two-working-folders.md) could be seen, and passed no removal on. Hard links have neither fault, and the judge's folders already used them.

| Option | Why |
|---|---|
| A `{here}` for each machine, in every run | Inputs and invariants of existing targets share files there. |
| One folder, with each build's files mounted in it | `sed -i` fails on a mount point, and each build sees the files that only the other has. |
| **Two folders, made alike by hard links at each input and command** | All three expected failures pass. |

A name that one build makes or removes is still unseen until the next input. So a failure has no verdict if the failing build was running while the other changed any name. That is wider than the old test, which looked for the name in the log or among the opened files:
a true crash of the old build beside a new socket in `{here}` now has no verdict. A narrower test would have to see every `stat` and `access`, and the timekeeper does not.

## A folder for each machine

Replicas share `{here}`, the build and /tmp, which real machines would not. Only the first two options and the last were built.

| Option | Why |
|---|---|
| A copy of `{here}` for each machine | 7 of 86 tests of channels and upgrades failed, all with toys whose replicas signal to each other through a file there. Users' targets and stored traces may do the same |
| **A `TMPDIR` for each machine** | It costs one `mkdir`. The folder lies beside `{state_dir}`, so a rename works. It reaches whatever asks for the temporary folder, but not Java, nor a path that is written out |
| A build for each machine | For Osprey's 5,666 files a copy took 0.25 s and an overlay 1.2 ms (medians of 5). But only a traced run may have an overlay, so three replicas would start 0.5 s later in real time. And a path that `install` has written needs a mount namespace for each machine |
| An overlay on /tmp for each machine | A rename from there into `{state_dir}` would begin to fail, and files that a user has put in /tmp for the replicas to share would be parted |
| No verdict if one machine has read what another wrote over its own file | A lease in a file, and a cache in the build, look just the same. True failures of such controllers would all lose their verdicts |
| The same, unless the failure comes again with the folders apart | It was meant to spare them, and does not: see below. A worker makes no further runs, so a night would still blame too |

The last was then tried, in `bench/alternatives/folders_apart.py`. A correct toy that keeps its process id in a file failed 5 of 5 runs, and none with the folders apart. But so did a faulty one whose standby crashes, and whose lease is a file: apart, both replicas lead. So that design would excuse a true bug every time. The verdict stands, and a failing recording that was traced now names a file that two machines have written.

## An image's /tmp

| Option | Why |
|---|---|
| Make the run's folder below the user's cache | That may lie in /tmp too, or be read-only, or on NFS. |
| A mount point that cannot be removed | `find /tmp -mindepth 1 -delete` then fails, which ends a script under `set -e`. |
| **Mount it at `/.winnow/tmp/...`, and rewrite the placeholders** | All that /tmp holds is a link, for paths that an outside `prepare` has written. |

Such a written path stops working once the image has removed the link, until the next start. A path that the image writes for an outside command does not work there.

The old test removed the parent of `{state_dir}` by its path, which is no longer what emptying /tmp does. It was replaced by one that empties /tmp, and stops at any error.

Volumes became plain folders outside the image's overlay, so that they outlast an upgrade and allow renames, as Docker's do.

## Skipped time

| Option | Why |
|---|---|
| Every failure must come again in real time | A rare race seldom does, so most of Faucet's findings would end with status 4, and every failure would cost its whole length. |
| Stop skipping at the first write outside the run | Correct runs would pay too, and with long timers would never end. |
| Wait after a failure, and see whether another program touches the file | Nothing tells who has changed a file, and an answer may come just before the wait or long after it. |
| **A failure must come again in real time if the run could have seen the skipping** | A run that keeps to its own folders, sockets and 64-bit programs pays nothing. |

The ways in are a program without the shared clock, a file outside the run, a datagram socket that may lead outside, a timer's overruns under a blocked signal, and coarse stamps on files. The last needs a kernel before 6.13, and was not tested.
At first any named datagram socket counted. etcd binds one for journald, so all of Osprey's failures were in doubt. Now no sample has a way in, of the ten that were tried.
At first `record` let one run in real time replace the failing one. An independent attempt to break that showed a rare race pass, with no trace. Now the failure is given up only if it comes in four of four skipping runs and in none of three real ones.
A pass is left alone, which is what [the first attempt](bugs/images-lost-the-shared-clock.md) at 32-bit tools got wrong.

Files count only in `record`, `fuzz` and `replay --target`. A replay of the recorded build brings no news, and a night lists no bug that its certificate lacks.
A worker's sandbox shows no outside file but for its `shared` folders. Those are not watched: they are how logs and counts get out, so every failure of such a campaign would wait for a search. That is left as a known issue.

## Slowed timers

[The open idea](bugs/slowing-all-timers-stretched-a-lease.md) was to slow the time of day too, and it works. The timekeeper's first pace, by which waits for a time of day already went, now drives every clock but the monotonic one.
The time of day never catches up, since a fast clock would break the lease in turn. The kernel's stamps on files are not slowed, so a new file seems to come from the future, as it does after a `clock-jump` backwards.

## Later code without ptrace

If neither the recording nor the replay could be traced, nothing shows what was read. A whole replay of the recorded build that misses then has no verdict, except on a worker. A search's trials and `--target` are not affected.
The expected failure that asked a trace to run the old code at an absolute path was deleted: [hiding the working tree](a-build-is-a-frozen-tree.md#hiding-the-working-tree-failed) was worse than the bug, and such a replay never passes.
