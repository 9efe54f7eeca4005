# What the documents admitted at 8c64a323: the check of a fix, and tickets

Each row is a failure, a weakened promise or a loosened test that the documents or the journal owned to, and what has become of it.

## Failures

| What | End | See |
|---|---|---|
| `tickets` overwrites an edit that is made between its read and its write | Fixed on the farm's side, and for pauses. Open for the one round trip to GitHub, which has no conditional write | [Entry](bugs/tickets-overwrote-an-edit-made-while-it-ran.md) |
| A bug that has become rarer, or moved far, is called fixed | No finite check can rule that out. The verdict says how far it has looked | [Entry](bugs/what-the-check-of-a-fix-cannot-see.md) |
| So is a build that rewords a line, deadlocks a thread or tells a laxer limit | Each looks just like a true fix in every run. The verdict says what it rests on | `tests/fixes/test_limits.py` |
| So is a build whose client is broken | Fixed: the check is inconclusive if a file that the failing command names has changed | [Entry](bugs/a-broken-client-fixed-a-bug.md) |
| Longer settles hide a bug that needs a short one | Fixed for the check of a fix, where background work alone could do it | [Entry](bugs/a-busy-machine-stretched-a-settle.md) |
| pytest passes a scenario whose end was not judged | Fixed | [Entry](bugs/pytest-passed-a-scenario-that-was-never-judged.md) |

## Promises

| What | End |
|---|---|
| A recorded invariant sees a dump that it has just asked for | The new rule is safer: there is no verdict until the judge's files are listed. Under the old one, [a laxer file of the new build could pass](bugs/a-recorded-invariant-missed-a-fresh-dump.md) |
| Open bugs were renamed as limits | Those for which "cannot tell" is available are fixed, or are among the known issues again |
| The record of broken promises had been cut short | The README lists the open bugs, and the list of promises refers to it |

## Tests

| What | End |
|---|---|
| Five expected failures on moved, reworded and hidden bugs were turned round | The one on a broken command holds again. The others ask for two answers to one observation, and are back as expected failures. Their successors assert that likeness, and would fail if it ended |
| The tests of a fresh dump, and of a renamed `ready`, were given more settings | Not put back. Without those settings the check is inconclusive, which is tested for the dump |
| Another controller under the same name is refused | Not put back. That rule [guessed from shared lines](declared-projects.md), and forgot some renamed controllers' bugs. A verdict is of the build that ran, and a target of another `project` is refused |
