# One judge for two builds

## The problem

The check of a fix took some keys from the old target file and some from the new, and ran the old invariants among the new files. Each wrong answer had been met with one more rule:
regular expressions that read shell scripts, files that stood in for others unless their access time showed a reader, and replays that were up to nine runs. Four known issues remained.
A wider pattern or an added log hid a race, a laxer limit got through `prepare`, a laxer file passed if the controller read it too, and on a farm nine runs had the time of one.

## The design

Every target is both a build and a judge. `comparable_build` puts any build under any judge, the old build under the new one's too. A comparison counts only if the old build fails under that same judge.

| Option | What became of it |
|---|---|
| The judge never sees the build's folder | Not built. The manual promised that an invariant sees what the controller writes in `{here}`, so every such check would have become inconclusive. |
| Bind mounts of the judge's files over the build's | Not built. They cannot hide an added file, do not reach an invariant in Python, and Docker forbids them by default. |
| Swap the files while the judge runs | Not built. That is the old stand-ins without their guard: a lazy import would load old code into the new build. |
| The judge lists its files, which replace the build's | Built, as `[judge] files`. It is exact and costs a run nothing, but old traces have no such list. |
| Twins of the run's folders, filled by the judge's own files and `prepare` | Built, as the default. |

A twin keeps the judge's version wherever the two prepared folders differ, and hard links share the rest. Three things were needed beyond that, each for one kind of ordinary target:

- A start script fills a port into a file that also holds a limit. The run's changes are merged into the judge's version, word by word.
- `prepare` makes a random key. The judge's `prepare` runs twice, and what differs between those two is the build's.
- The controller makes a file while the judge is asked. That answer does not count, and after four such tries the run has no verdict.

## Wrong guesses

**That the recorded judge alone would do.** If a policy file is renamed, the recorded command writes a file that nobody reads, the old build fails, the new one passes, and the bug is still there.
So the new build must pass under its own judge too. Those runs are made by the client as separate replays, which is what gives each its own hour on a farm.

**That two judges would do.** An emptied command together with a new `ready` hides a bug from both. So does a renamed policy file together with a lax invariant, which the first version passed and the release before it had caught.
The recorded invariants are therefore also tried through the new build's commands, patterns and variables, and each mix with either `ready`. A replay is one to six runs.

**That any run with no verdict shows that the recorded judge does not fit.** A build that broke an invariant's command once was then checked again under its own judge, and passed.
The judge is now changed only if the recorded one fails in every replay of a trace, and the build's own in none.

**That a list in the new file could be trusted at once.** A list that leaves out the laxer script would switch the default off. It counts only once the recorded judge has given no verdict, and the old build fails under the new one.

## Numbers

The four files of tests on laxer judges were first run unchanged, with their expected failures counted as failures. One did not import. Of the other 92 cases, 71 passed.

| The 21 others | Cases | What was done |
|---|---|---|
| A fresh dump in `{here}` | 16 | They no longer get a verdict by default. Their targets now list the judge's files. This is the price of deleting the stand-ins. |
| Tests of the reading of scripts | 3 | Deleted with it. |
| The controller itself copies a laxer limit to where the invariant reads it | 1 | A limit: a build that really has more room writes the same. A list of the judge's files catches it. |
| A log line that is reworded only in part | 1 | A limit, as before. |

A target whose invariants run code now takes two runs for each clean replay of the new build, where it took one (three and two if a variable has changed), unless it lists the judge's files and has not changed them or a variable. Targets with only built-in invariants take one.

`python -m bench.false_fixes judge` ran once at `9eab1a08`, on results that `2683dbf` had made. It had four minutes on four overloaded cores, and was stopped unfinished.
The bug was still there in 19 of 19 unchanged builds, and in the 6 false fixes of 20 that it reached. One true fix of 19 was checked to the end, and passed. So the earlier 18 of 19 is not confirmed.
It may be lower on a loaded machine, since a build that shows the bug in a doubted replay no longer passes.
