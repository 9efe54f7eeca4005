# A crash's complaint was known by how it sounded

**How it showed.** A recording ended with "no route" and "the daemon has failed". A result that ended with the second line alone was certified. So was one with a complaint where the recording had none, and one whose complaint differed in a single word, was indented, or was logged twice.

**Found by.** Independent attempts to break [an earlier fix](a-replay-lacked-the-recorded-complaint.md), and a reading of its rules.

**Cause.** Lists of words decided which lines were farewells, trouble or harmless, and only some lines had to come back. But "a host has moved" before "no route" is the same bytes in one bug as a complaint before a farewell is in another.

**Fix.** The lists are gone. Each crash must have said every new line of the other. A line is excused only by evidence: a run said it, and the controller was still up after `grace`, and after as long again as the recording's last two groups of inputs took. A replay that differs only in such lines makes up to three runs without the likely trigger, and is then made again. Its log notes the remarks, so `verify` and a farm's audit need nothing more.

A trace from before 2683dbf may have noted nothing of a plain exit but its status. Its result now says that it may be of another bug.

An independent attempt to break the fix found three more cases, which are mended. Over twelve farewells before a fatal line hid the complaint. A wait of `grace` alone took a complaint before a slow shutdown for a remark. A remark was lost if its request's id happened to have no digit.

**Undone after a stack.** The same attempt lost a sure traceback to a shutdown that logged each pending task. No run lives through such lines, so the earlier rule holds there: two crashes differ only if each has a line of its own, or a recorded error is missing. Another build may also add lines, or a bug that is still there would only be inconclusive.

**Still open.** A complaint is overlooked if an input came during the shutdown. To ask for every line that was said only once among the last twelve cured that. It was undone, since a chance warning or a changed banner at the start then lost sure crashes.

**What was not chosen.** To excuse a line that a replay of the whole trace lacks. That replay may itself have met the other crash.

**Cost.** A remark that is never made again loses its crash the result. An input that only adds a line to the crash stays in the result, as does one whose line a buffer has held back until the exit. A random word in a harmless line takes the 8 runs that any random word does. `winnow verify` refuses a stored result whose replays have other last lines than its recording, since that version looked for no remarks. Every other command still takes such a result.

**Measured.** A toy with four styles of log, and a warning at 3% of its events, was fuzzed on seeds 93000 to 93007. All 8 crashes were certified with as few inputs as before the fix, in 330 replays before it and 369 after it. All 16 of seeds 93100 to 93115 were certified too. Before the later mends, and with that warning at 12% of its events, all of 19 were certified, in 25 to 251 replays each, and 113 of 114 later replays hit. The tests of Faucet's and OVN's real crashes still pass.

**Since then.** [A corpus](../comparing-crashes.md) has overturned two of these choices: on errors after a stack, and on lines that the whole trace lacks.

**Test.** `tests/replay/test_crash_remarks.py`, and three tests of `test_telling_apart.py` that were expected to fail. The tests of harmless lines now supply the evidence, and four with a random word have moved to `test_noise_that_looks_like_a_complaint_makes_no_other_crash`.
