# Another crash was certified if the controller logged JSON, or padded its lines

**How it showed.** A recording died of a KeyError in `withdraw_routes`, and its certified result of a ZeroDivisionError in `renew_lease`, with no doubt stated. Both were logged in full, at the level CRITICAL.

**Found by.** An independent check of the clients.

**Cause.** Of a line of JSON only four keys were read, so a traceback under `exc_info` was thrown away, and so was a message under `event`. And a line that began with a space was taken for part of a stack, as in "   412 CRITICAL no route".

**Fix.** A line of JSON or of key=value pairs is known by its message, for which there are more keys, or else by those of its values that have several words. The function and the error of a stack that it quotes count too, under whatever key.
An indented line is an entry if it begins with a level, or with numbers and then a level.

An older trace is read anew from the end of its log. Its certificate holds what the older version read, so a crash also keeps that reading, and is compared by it with one that has no other.

The first version of this fix let a quoted stack stand in for the line's message, and hide the complaint before it. And it did not read a trace anew if that had `new_lines`. An independent check of the fix found both.

**What is left.** Of an older trace only the reports are read anew, and the lines that it had noted as new. A padded line with no level is still passed over, and a line is cut at 4,096 bytes, which may take the error off a quoted traceback. Such logs [do not tell their crashes apart](a-complaint-was-hidden-by-the-lines-round-it.md).

**Test.** `test_crashes_are_told_apart_in_a_log_of_json_or_with_padded_lines` and those after it, in `tests/testbed/processes/test_crash.py`.

**Cost.** `last_words` have the new fields `is_unfolded` and `folded`, and a crashed process's log is read twice. A crash of such a controller has a new name, so a farm may list a known one a second time.
