# A random name made one crash many, and a survived complaint made two crashes one

**How it showed.** A toy always died of one KeyError, and then logged `INFO state dumped to /var/tmp/dump-qhzkwa`. No replay counted as the same crash, so there was no result. Nor was there if `WARNING metrics error, request qhzkwa will be retried` came before its complaint.
Another toy was recorded as it ended with "no route to the gateway". The certified result logged that line, lived on, and died of "the lease went backwards".

**Found by.** An independent check of a fix.

**Cause.** Both came with [the rule for the lines round a complaint](a-complaint-was-hidden-by-the-lines-round-it.md). It wanted the last new line, and any line with "error", to come back word for word, whatever its level. And it was content if one log held all the new lines of the other, in whatever place.

**Fix.** A line's level now counts for more than its words. A warning that is not the last new line may differ in one word. So may a last line marked INFO or DEBUG, unless nothing else names the crash, and a last line that gives a path after a report (that rule was [narrowed later](another-path-in-a-complaint-is-taken-for-noise.md)).
Where no fresh report names them, two crashes are again different if their very last lines are new and differ, unless one of those is such a harmless line.

**What is left.** Noise that bears no mark cannot be told from a complaint. "no route", then "heard from a peer", has the very shape of the second case. We take it for another crash, since a missed replay does less harm than a false certificate.
A name of letters alone still makes one crash many if it stands in an unmarked last line, or in an error that the controller survived just before its end. And a survived complaint still makes two crashes one if both have the same report before it, or the same farewell.
An independent check found three more places, since crashes are told apart by [all of a JSON line](unfolding-a-log-line-hid-part-of-it.md) and by earlier lines: the `event` of a JSON line, prose in another of its fields, and an earlier line with two such names. Those mends stay, since a false certificate is worse than none.

**Test.** `test_a_random_name_in_a_harmless_line_makes_no_other_crash`, `test_another_word_in_the_complaint_makes_another_crash` and `test_a_complaint_that_the_controller_survived_does_not_make_its_crash_the_same` in `tests/testbed/processes/test_crash.py`. Random names were later [found by experiment](../finding-a-crashs-noise.md).

**Cost.** `last_words` have the new field `loose_lines`. Two complaints that differ in one word are one crash if they are marked as harmless in one of those ways. A replay is missed if a new, unmarked line happens to follow a plain complaint.
