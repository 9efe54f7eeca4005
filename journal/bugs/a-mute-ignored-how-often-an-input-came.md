# A mute ignored how often its trigger needs an input

**How it showed.** A muted bug needed one input three times. A new bug with the same diagnosis needed it once, and another input. The night passed.

**Found by.** An independent check of the nights at 9623d6fa.

**Cause.** The kinds of a trigger's inputs were compared as sets.

**Fix.** They are counted.

**Cost.** A bug must be muted again if a later result does with fewer repeats.

**Test.** `test_a_mute_of_a_repeated_input_does_not_cover_a_trigger_that_has_it_once`.
