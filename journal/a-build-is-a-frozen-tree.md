# A build is a frozen tree

## The problem

Four known issues had one root: a run shared its build's folders with the rest of the machine.

- [A path in a bundle's script led to the working tree](bugs/a-bundles-links-led-to-a-later-build.md), so an old trace ran new code.
- [Damage to an install failed a correct build](bugs/a-damaged-bundle-failed-a-sound-build.md) wherever a controller could write there, since the two looked alike.
  Bundles and installs had a mechanism each, a list of hashes and a zip file, and only workers used them.
- [Writes under `writable` counted against no limit](bugs/a-controller-hid-files-from-the-disk-limit.md).
- [The check of a fix stored the controller's files for each neighbour](bugs/a-check-kept-a-copy-of-the-controller-for-each-neighbour.md).

## The design

A bundle and the output of `install` are both *layers*: a folder, its archive and a list of hashes. A run gets each under an overlay
of its own, so any change to a layer is damage. One piece of code provides, checks and repairs them, on a laptop as on a worker.
A worker's `writable` folders get an overlay too, in the job's measured scratch folder.
The first of the four issues needed [another cure](#noting-what-a-run-reads), since [the first was worse than the bug](#hiding-the-working-tree-failed).

| Choice | Options | Why |
|---|---|---|
| Where `install` runs | once, at the submitter, with its output sent along; **on each machine** | Its output holds the paths of one machine's Python. A trace of Faucet would also stop being a file that replays anywhere, and name 157 MB. |
| `{here}` | an overlay; **a plain copy for each run** | It is already private, and Winnow itself reads logs and invariants there. |
| The check before a run | read every file; **look at their statuses** | Osprey's 5,667 entries take 193 ms to read, and 31 ms to look at. Faucet's 8,423 take 321 and 65 ms. Reading waits for a failure. |
| Large files in a trace | name them in every trace; **only where a farm stores a check's traces and logs** | A user's trace may be the only copy of a failure, and should need nothing else. |

So the tree is not one archive with one hash, as was first planned. It is the target's files and up to two layers, each named by a hash.

Where namespaces or overlays are denied, a run uses the shared folder. It is still repaired before each run. After a failure, only
a file that differs although its ctime is older than the run counts as damage, since the controller may have written any other.

## What it costs

The time to set a run's folders and namespaces up and to take them down, in ms. Each is the median of 40, made in turns on four cores of a busy machine. The mounts then included those that hid the working tree.

| Target | Neither | With the mounts | With the check too | The worst of those |
|---|---|---|---|---|
| Kestrel, with no layer | 27.8 | 32.4 | 31.3 | 38 |
| Gannet | 27.9 | 35.7 | 38.8 | 53 |
| Osprey | 25.7 | 32.4 | 72.8 | 97 |
| Faucet | 25.9 | 32.9 | 97.0 | 117 |

A replay of one input takes 0.79 s on Kestrel and 5.5 s on Osprey, so that is 0.5% and 0.9%. Whole replays were too noisy to show it:
Kestrel's medians of 15 were 0.79, 0.82 and 0.76 s, and Osprey's of 9 were 5.49, 5.66 and 5.81 s, in a range of 4.5 to 12.7 s.
A failing replay also reads its layers, for at most 2% of the time.

## Under fire

Four loops made 60 recordings of a correct toy controller, while a fifth overwrote a file of its bundle and one of its install about every two seconds.
56 runs passed, 4 ended with "the run does not count", and none blamed the controller.

## Hiding the working tree failed

We covered the target's repository with an empty, read-only folder, but for the top folders that the target file, a search path or Winnow's own Python named.
The guess was that a controller which needs the tree would fail to start and name the path, and Winnow would then explain. Our tests had only such controllers.
An independent check tried ordinary layouts:

| Layout | The release, and now | With the tree hidden |
|---|---|---|
| A controller loads each plugin in a folder beside it, and one has a bug | fails | passes, since an empty folder is no error |
| The release's trace of that, checked against the unchanged build | not fixed | "Fixed", since only the new target named a tree to hide |
| A sound controller appends to a log in its repository when a link goes down | passes | crashes, and the crash is certified |
| The repository's `.venv` has the controller from `pip install --editable` | passes | does not start, with no hint |

A program may answer a missing file in any way, and Winnow cannot see that it has looked for one. These were the options, of which only the last was built:

| Option | Why not |
|---|---|
| Follow `.pth` files, search the logs for the path, and give both builds of a check one view | Each is a rule for one layout, and the first false pass stays. |
| Hide the tree, and give no verdict once anything looks into it | inotify does not report a failed look-up, so this needs FUSE or tracing. All four layouts would still lose their answers. |
| Hide it only if the target asks | The default keeps the old bug, and whoever asks gets the new ones. |
| Freeze the whole tree with each trace | It holds secrets, logs and gigabytes, and any edit would make another build. |
| Note the files that a run opens in the tree, with their hashes, and compare at a replay | It changes nothing that the controller sees, so it is the one to try next. It needs the opens of static programs too, and must tell code from logs. |
| **Take the hiding out** | The old bug is open again. |

The code is in commit `53758c77`.

The overlays make one such difference too, which we found by looking for more of the kind. `rename` fails with `EXDEV` across an overlay's edge, and for a folder of its lower layer, since an unprivileged overlay has no `redirect_dir`.
They stay: the manual had always said to treat `{bundle}` as read-only, and without them one run's writes can change the next run's verdict.
It was [cured later](unreleased/what-only-the-timekeeper-sees.md#rename-in-a-build), on a branch that was never released.

## Noting what a run reads

The timekeeper already stops at each `open`, in static programs too. So a recording now lists the files that it opens. If it fails, its target keeps the hash of each one that lies in a git repository and that the run never wrote.
A replay of such a target lists its files too. If it has read one that differs, or that is newer than the recording, it warns, and ends as `later-code` where it would have passed. A violation still counts, since it happened.
The controller sees the same machine as before, so the four layouts above keep their answers. Replays of a build that read nothing of the kind pay nothing.

| Option | Why not |
|---|---|
| Keep the files' contents, and mount them in a replay | A trace goes to a farm, and would take along any secret that the controller has read. |
| Refuse a replay before it starts, if a noted file differs or is missing | A worker rightly lacks a laptop's `~/.nvm`, which is a git repository. Only what the replay really reads matters. |
| Search the build for the working tree's path | Every virtual environment and every program with debugging symbols holds it, and a compiled-in path may be put together at run time. |

An independent check found that `winnow replay` still passed on edited code. The files were compared as the log was written, after the replay had been judged, and the test had only made a second recording. They are now compared as the controller is stopped.
A deleted file, a link that leads elsewhere and an old file that was moved in went unnoticed too. A missing file now counts if its repository is there.

This tells of later code, and does not run the old. It misses a recording made with `--real-time`, which is never traced, and code outside any git repository.

For `EXDEV` we weighed two more cures, and built neither. To answer a failed `rename` by copying and deleting would part a file from its open descriptors, which is a new false answer. A whole copy of the layer for each run costs 157 MB for Faucet, and up to 32 GiB.

## Wrong guesses

- We took the neighbours for the only copies in a check. Every replay's log carried the files too. Both are now cut at the same place, and put together byte for byte when they are read.
- A first version called a layer correct after a run if its list was unreadable. An old test showed that damage to the list then hid damage to a file. Now the layer is compared with its archive.
- We meant to delete shared folders. Our own check of a farm counts the controllers' starts through one, and a user may get logs out in that way. They remain under the name `shared`.
- To keep the working tree's path out of the build's hash was not enough. A farm compares a repeated request by its bytes, and would have refused a retry from another checkout. The path left the target together with the hiding.

## Bare repositories

A checkout's `.git` stays out of a build, since its configuration may hold a token. A bare clone has the same history and the same URL, but was kept because a program may use a repository as its data.
To leave out all would break such a program, and to rewrite the configuration would still publish the history. So one is kept only if its configuration is much as `git init --bare` writes it: a few plain sections, with values of one short word. That leaves no room for a remote or a token. Images follow the same rule.
