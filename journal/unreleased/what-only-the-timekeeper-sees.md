# Three wrong answers that only the timekeeper could see

Each had resisted a cure from outside the process. But the timekeeper already stops every program after its `exec`, and can stop it at any call.

## A static program's unflushed lines

[The preloaded library](../bugs/lines-that-were-never-flushed-were-missed.md) reaches no statically linked program, and none whose start script clears `LD_PRELOAD`.

| Option | Why not |
|---|---|
| A terminal for just those processes | Every Go program is static, buffers nothing, and may log in other words to a terminal |
| Answer `fstat` of stdout as for a terminal | Go's loggers ask in that way too, and musl does not |
| Give the pipe a block size of one byte | The last byte, which is the newline, would stay behind |
| Read the buffer from memory before each kill | A line would come late and out of order, and a crash loses it first |
| **Set the flag of line buffering in the program's own `stdout`, before its first instruction** | |

Only the last was built. That record is found in the program's data by four numbers, so a stripped program does as well. It is known for glibc and musl. A dynamic program that has lost the variable gets it back on its stack, which also reaches Python under `env -i`.

## `rename` in a build

[We had rejected copying](../a-build-is-a-frozen-tree.md), since it parts a file from its open descriptors. We had overlooked that the timekeeper knows every process of the run, and can look whether any has the file open.
If none has, it copies and deletes the file, and the call succeeds. Otherwise, and for a hard link, the call fails, and a violation or a failed start then ends as `unconfirmed`, with the file's name.

| Option | Why not |
|---|---|
| Only notice `EXDEV` | `mv` and `shutil.move` meet it and do no harm, so a start script with one would lose all its findings |
| A plain copy of the build, mounted in its place | A rename across that mount fails just as well |
| A plain copy in the run's folder | A virtual environment holds its own path, and Faucet's has 157 MB |

A replay in real time is usually not traced, and would now go otherwise than its recording. So a recording notes whether the timekeeper has helped it, and all its replays are then traced. So is a recording that Winnow itself begins again in real time.

## Later code

Two of the ways to miss it are closed. Programs and libraries now count outside a git repository too, unless they lie in the system's folders. And a missing file counts on any machine, if the replay looked for it and found none of that name.

| Option | Why not |
|---|---|
| Deny the paths with Landlock, or by mounts | That is [hiding the working tree](../a-build-is-a-frozen-tree.md) again: a program may answer a refusal in any way |
| Count every file outside the system's folders | Caches and other programs' data change all the time |
| Count any difference | A worker rightly has its own build of a runtime in `/opt`. So outside a repository, only a file that is newer than the recording counts |

## What an independent check found

Each now has a test that failed before.

| Fault | Cause | Cure |
|---|---|---|
| A reader found no file, or an empty one, while another was renamed over it: 3,118 bad `stat` calls and 2 bad reads in 30 renames | Across mounts, `mv` deletes and then copies. We had wrongly thought that every reader would be stopped meanwhile | Copy to a name beside the new one, and rename that. The same run then had none |
| A rename to a taken name gave `EXDEV`, and the run lost its finding | Any failure of `mv` was taken for the overlay's | The same: the kernel now gives `ENOTEMPTY`, `EISDIR` or `ENOTDIR` |
| A program that sets its title crashed under `env -i` | It clears all from its first argument to its last variable. That variable was ours, and lay below the arguments | If ours comes last, the other texts are copied to just below it. `ps` then shows the old title |
| `later-code` for the same source, if its `.pyc` was missing or compiled anew | Bytecode was hashed, and it holds its source's time | Cached bytecode stands for its source |
| `later-code` on a machine that was installed after the recording, once a replay read one more module | Such a file was judged by its age alone | A recording also notes a digest of the code beside each file. To go by the time of modification would have missed a file that was moved in |
| `later-code` for data that a run saves by renaming, in a repository | Only `open` counted as writing | A new name counts as written |

A replay also hashed every program that it had read, though outside a repository only a newer one can count. It now hashes only those.

All this costs a small replay of Kestrel nothing that could be measured. By `bench.own_cpu` (seed 51001, ten replays, one core of a busy machine, in turns), Winnow's own CPU time was 450, 413 and 422 ms before, and 479, 408 and 416 ms after. The later figures include the day's other changes. Kestrel reads no code outside its build, so that cost is unmeasured.

## What is left

`--real-time` is the way to run what cannot be traced, so such a recording gets none of this. A trace of an earlier release has no list of files. A change to a data file outside any repository is not noticed. A later copy of the same repository still counts as changed if a replay reads a folder of it that the recording did not.
