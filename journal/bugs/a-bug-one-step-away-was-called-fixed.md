# A bug that had moved by one step was called fixed

**Found by.** [An independent check of fixes](../a-check-of-fixes-seeds-and-evidence.md).

**How it showed.** `winnow fixed` passed a build whose crash now came at another switch, at a link's second failure, or only after 100 s of uptime.

**Cause.** The variations of a result changed only its timing.

**Fix.** Before `winnow fixed` or a night calls an open bug fixed, it plays the result under up to 16 other numberings of its switches, in three rounds, and in two rounds with a long rest between (`fixes/searches.py`). Only the result's own violation counts there, with a diagnosis that does not contradict the old build's.

**What was tried first.** These runs were made variations like the others. Every check then had them, and a bisection could no longer blame the commit that brought a crash forward from a link's second failure to its first. So `bisect`, `regress` and the nightly replays of closed bugs leave them out. So does a farm that has another open bug with the same kind of violation, since these runs would meet that one.

**Test.** `tests/fixes/test_searches.py`, and `test_a_night_does_not_close_a_bug_that_now_needs_one_more_change_of_a_link`. For each of Kestrel's ten scripted triggers, the rounds and two numberings passed both the correct build and the one with the other nine bugs. In one of those 20 cases another bug brought the same violation, and was told apart.

**Cost.** Nine more replays for a small network, and 18 at most, on top of about 75. A numbering moves a bug's switch to another number, and not to another role, such as from a leaf to a spine. Labs and controllers with their own switches get only the rounds.
