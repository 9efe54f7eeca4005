# The farm stores facts, and does not guess history

## The problem

Six known bugs had one root. The farm guessed which build was newer, which night had told anyone of a bug, and which result a note was meant for, and it shared an issue's text with people. Each earlier fix had added one more guess: [labels that show a build's age](bugs/a-rebuilt-old-version-closed-a-later-bug.md), [nights that overlap](bugs/a-retried-night-passed-its-new-bug.md), and a second read before each write to GitHub.

Nothing here was measured on long nights. The evidence is the tests that are named below, and a ledger of 984b4db8 whose twelve entries and eleven nights open as that commit showed them.

## What closes a bug

A superseded image and a true fix look the same to the farm: a digest that it has never seen, on which the traces pass. So each check is stored with whether its build was the project's current one, and only such a check closes a bug.

| Option | Outcome |
|---|---|
| Guess from the label, as before | Deleted. It missed an old build with another label or none, and refused a true fix labelled `main` |
| Leave the state `ongoing` until the current build passes | Not built. It is the simplest, but 984b4db8 documents that `winnow fixed` makes the state `fixed`, and scripts read that |
| Ask git whether the build descends from the current one | Not built. Images and `--build` labels have no commit |
| `fixed` is a fact about one build, and `is_closed` needs the current one | Chosen |

Later, two of those came back for the state alone: a clean check is saved as inconclusive if git shows that its checkout descends from no commit that had the bug, or if its label was fuzzed only before the bug. Either can be wrong about a true fix, which then waits for a night, but neither can close anything. To demand proof that a build is newer would end the wrong answer wholly, and would leave every true fix outside git open, since the two are then the same facts.

Without such evidence, a script which reads only `state` still sees `fixed` after a check of an old build, until the next night makes that `came-back`. The webhook's `fixed` is sent at that time too, with the build's name. The order in which the farm first saw builds still decides which failure reopens a bug, since stored ledgers must keep their states.

One more guess was found on the way. A check counted if its build had *ever since* been a night's, so a repeated night that reopened one bug turned another bug's earlier check into a fix. It now counts only nights from before the check. Tests: `tests/farm/bugs/test_closing.py`, `test_a_repeated_command_that_reopens_one_bug_makes_no_fix_of_anothers_check`.

## What is new

A night stores the ids of the bugs that earlier nights have reported. The first design stored only a moment, and called every bug old that was listed by then. An independent attempt to break it showed a false pass: a pull request's bug that was listed during main's night was old in the first build of main that had it. That attempt also showed that a check of a branch made an old bug "back" in every later night, so a night now counts only fixes that had closed their bug. A night on the same digest or commit takes the same baseline, so no reader of a verdict need be tracked.

The price is that a bug stays new until the build changes, since tomorrow's night and a retry after midnight are the same request. `--baseline` ends that. At first a label that is no commit did not count as the same build, or a team that labels every build `main` would never have got a new baseline. But a retry of a build that is not reproducible then passed the bug that its first try had found.

So a night is now taken for a retry unless a fact says otherwise: another label, or another commit. The command sends the commit of the target's folder whatever the label is, which keeps `main` working in a checkout. Outside git, with one label for all builds, a bug stays new until it is muted or `--baseline` is given. That fails a night for a bug which the build does have, and is the safer error. We did not let an equal commit overrule two labels, since a checkout that only holds the target file keeps its commit while the image changes.

## Whose notes they are

A ticket, or else a mute, belongs to the road of the result that was the bug's smallest when it was given. A check goes by that road. If it still fails, a night replays the smallest result too, and splits that off if it passes. The first design went on checking the smallest result first, and so never closed a ticket whose own result was fixed while a smaller look-alike stayed. No fix, issue or mute moves between ids, which is what [the earlier attempt](bugs/a-look-alikes-fix-closed-a-filed-bug.md) feared. The look-alike's return is still noticed, since it has an entry of its own.

A duplicate that a fix has set apart, and whose result a mute of another open bug covers, fails no night. It keeps its own entry. The first version excused any entry that a fix had made, and the seeded model showed that it hid the return of a fixed bug.

A failure that was never minimized is held against the muted bug's results by the test that tells a search that it has slipped. If it contradicts them all, the night has no verdict. How often that happens by chance on a real controller was not measured. To have the farm search such a failure by itself would be better, and needs the difference in the classes of packs, whose ids are stored.

## An issue's text

GitHub has no conditional write, so Winnow writes the text once and keeps its markers in its own comments. A comment goes before the closing or reopening that it announces, and notes the issue's state, so the next command can tell a change that never landed from one that a person has undone. Comments of strangers are ignored. The price is one or two calls for each open bug, where one with no news cost none.

## A verdict's traces

On 600 workers a night gave its verdict while 635 failing traces were on their way, since it waited 15 s for them at most. It now waits until none has come for 45 s, which is over twice the time for which a worker holds a pack. This was checked only in the simulation.
