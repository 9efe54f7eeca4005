# Any trouble of the old build excused any trouble of the new one

**How it showed.** With stand-ins for both builds: the old one had two unprovoked elections, and crashed in its other replays. The new one hung in half of its replays, and was called fixed.

**Found by.** Its author, while reading the code for other cases.

**Cause.** A replay that the new build kept from a verdict was excused if the old build had done that too, for whatever reason. What was left was the comparison of the two shares, which needs a large difference.

**Fix.** It is excused only if the old build had no verdict for the same reason, numbers aside.

**Test.** `tests/fixes/test_checking.py::test_stray_elections_of_the_old_build_do_not_excuse_a_new_one_that_hangs`.

**Cost.** A true fix of a controller that has several rare troubles of its own is inconclusive a little more often. The verdict names the trouble, and the check can be run again.
