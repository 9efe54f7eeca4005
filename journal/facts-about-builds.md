# Facts about builds

## The problem

Checks of 8211b88c found some twenty wrong answers in an ordinary week with branches, retries, splits and an upgrade. A check was stored for a bug's entry, whatever joined that later. A build's identity included its label. A night read its verdict off the bugs' present states, which other nights changed, and a repeated command changed them too.

`tests/farm/bugs/test_histories.py` measures this. It plays random histories of 30 steps against an oracle that knows which build has which bug.

| Code | Histories | With a wrong word |
|---|---|---|
| 8211b88c | 300 | 123 |
| This design, as first written | 960 | 30, of which 17 were a true fix that stayed open for one more night, and 13 were the oracle's own mistakes |
| With those mended | 2,000 | 5: three fixes that stayed open and one night that was unjudged, all beside an overlapping night, and one mistake of the oracle |
| This design | 2,000 | 0 |

The oracle leaves one question open: whether a bug that has been merged or split, or that only a repeated command has reported, is new under `--fail-on new`. Its replays never miss.

## The design

| Module | Holds |
|---|---|
| `bugs/facts.py` | for each failure, the checks that have reproduced it or found it clean, and for each digest the other violations that replays have met |
| `bugs/builds.py` | the order of builds |
| `bugs/states.py` | a bug's state, as a pure function of those two |
| `bugs/notes.py` | what users have said, and what the webhook was told |

A night's replays are due for whatever is not yet clean on its digest, and its verdict counts the bugs that were seen there. This has replaced `Bug.parts`, the night's own lists of absent bugs, the owed replays, the checks that a split inherited, and the rollback by a repeated command.

**What a night must replay.** To demand every failure on every build would replay each trace that ever failed, each night. So a failure that has passed on a current build is *retired*, and one result of its trigger stands for it. To demand every latecomer would let a flood from an older build's night keep a correct build unjudged. So resultless failures that come during a night are left to the next.

## The order of builds

The aim was that labels are only shown. They no longer identify a build, but three rules still read them.

| Option | Outcome |
|---|---|
| Only the current build reopens a bug | It breaks the documented rule that a failure of v3 reopens what v2 fixed, and calls a known regression closed |
| Any build that the farm first sees after the fix does | That is what 8211b88c did. An old release, or a branch from before the fix, reopens the bug |
| Facts first, then version labels, and otherwise "may be back" | Chosen |

A trace of a v1.0 that the farm has never seen differs from one of v3 in nothing but its label. The other two rules are that a lower version's pass fixes nothing, and that a build with the same numbered label is a retry. A project with no nights has none to wait for, so any new build reopens its bugs, as before.

## Stored ledgers

A stored check names no failure. It speaks of the piles that its bug had, and any later build undoes it, as when it was stored. The first night after the upgrade stores checks that name their failures.

8211b88c wrote 300 histories, with 993 bugs. The new code gives the same ids, mutes and closings for all. Two bugs are `came-back` where they were `new`, and the webhook is told of one. Each had been fixed, merged and then split, and the old code had forgotten the fix. Seventeen more that were merged with a closed bug now have `was_closed`, and two have lost it. A bug that only a second label of an old digest had reopened is fixed again. Thirty of those ledgers are kept as a test.
