# A build is a frozen tree

## The problem

Four known issues had one root: a run shared its build's folders with the rest of the machine.

- [A path in a bundle's script led to the working tree](bug-a-bundles-links-led-to-a-later-build.md), so an old trace ran new code.
- [Damage to an install failed a correct build](bug-a-damaged-bundle-failed-a-sound-build.md) wherever a controller could write there, since the two looked alike.
  Bundles and installs had a mechanism each, a list of hashes and a zip file, and only workers used them.
- [Writes under `writable` counted against no limit](bug-a-controller-hid-files-from-the-disk-limit.md).
- [The check of a fix stored the controller's files for each neighbour](bug-a-check-kept-a-copy-of-the-controller-for-each-neighbour.md).

## The design

A bundle and the output of `install` are both *layers*: a folder, its archive and a list of hashes. A run gets each under an overlay
of its own, so any change to a layer is damage. One piece of code provides, checks and repairs them, on a laptop as on a worker.
The working tree is covered with an empty folder. A worker's `writable` folders get an overlay too, in the job's measured scratch folder.

| Choice | Options | Why |
|---|---|---|
| Where `install` runs | once, at the submitter, with its output sent along; **on each machine** | Its output holds the paths of one machine's Python. A trace of Faucet would also stop being a file that replays anywhere, and name 157 MB. |
| `{here}` | an overlay; **a plain copy for each run** | It is already private, and Winnow itself reads logs and invariants there. |
| The check before a run | read every file; **look at their statuses** | Osprey's 5,667 entries take 193 ms to read, and 31 ms to look at. Faucet's 8,423 take 321 and 65 ms. Reading waits for a failure. |
| What to hide | all of the working tree; **all but the folders that the target or a search path names** | Winnow's own Python often lives there, and a target may name its program by an absolute path. |
| Large files in a trace | name them in every trace; **only where a farm stores a check's traces and logs** | A user's trace may be the only copy of a failure, and should need nothing else. |

So the tree is not one archive with one hash, as was first planned. It is the target's files and up to two layers, each named by a hash.

Where namespaces or overlays are denied, a run uses the shared folder. It is still repaired before each run. After a failure, only
a file that differs although its ctime is older than the run counts as damage, since the controller may have written any other.

## What it costs

The time to set a run's folders and namespaces up and to take them down, in ms. Each is the median of 40, made in turns on four cores of a busy machine.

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

## Wrong guesses

- We took the neighbours for the only copies in a check. Every replay's log carried the files too. Both are now cut at the same place, and put together byte for byte when they are read.
- A first version called a layer correct after a run if its list was unreadable. An old test showed that damage to the list then hid damage to a file. Now the layer is compared with its archive.
- We meant to delete shared folders. Our own check of a farm counts the controllers' starts through one, and a user may get logs out in that way. They remain under the name `shared`.
- To keep the working tree's path out of the build's hash was not enough. A farm compares a repeated request by its bytes, and would have refused a retry from another checkout.
