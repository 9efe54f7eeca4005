# `regress` spent the time for its own bugs' originals on the bugs of other controllers

**How it showed.** A build passed a bug's result and still failed its original. If the replays of another controller's bugs had used up `--seconds`, the original was left out, and `regress` exited with 0. Only the reason said that it had not been replayed.

**Found by.** Its author, while reading the code for other cases.

**Cause.** The bugs of other names, which are tried in case the controller was renamed, came before the originals.

**Fix.** They come last. One for which no time is left is inconclusive, as before.

**Test.** `test_the_bugs_of_other_controllers_take_no_time_from_an_original` in `tests/fixes/test_regressing.py`.

**Cost.** On a farm with two compiled controllers, `regress` exits with 4 if the originals use up its time. Raise `--seconds` then.
