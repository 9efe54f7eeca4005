# Two sick machines failed a sound campaign, and kept a true fix from passing

**How it showed.** In the simulation the controller did not start on two machines of five, while the other three were busy. A campaign ended as `failed`. So it did if the controller kept no switch on those two.
In a job of replays, the second such machine's failures counted against the build. Searches were certified in all of over 300 simulated jobs with two sick machines, though the same count of failures could end them too.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Three failures on each machine count before it is a suspect, and six fail a job. And a held answer counted as soon as a second machine failed too.

**Fix.** The farm must bear any two faulty machines, so it takes a third to show that a job is at fault, unless there is no third. Answers are held, and machines retried, on up to two machines.

**Test.** `test_two_sick_machines_fail_no_campaign_while_the_sound_ones_are_busy`, and `test_nor_for_two_such_machines` for replays.

**Cost.** A controller that keeps its switches nowhere takes nine runs to fail its campaign, and not five. A job that cannot run anywhere may wait for a worker of a third machine before it fails.
