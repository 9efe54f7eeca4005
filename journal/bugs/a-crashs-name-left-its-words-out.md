# A crash's name left out the words that told it from another

**How it showed.** A result was certified by another crash if the two lines shared an `err="..."`, had two apostrophes, were coloured, were JSON behind a time, or differed in a word that a colon joined to a logger's digit. So it was for any two errors of gRPC's Python client.

**Found by.** An independent check of the comparison of crashes.

**Cause.** A name keeps only part of its entry: the quoted message if there is one, the first line, and the innermost function, which may be an installed package's.

**Fix.** Names stay as they are, since stored traces have them. Where a name leaves words out, all the entry's words become one more new line, which [must come back](a-complaint-was-known-by-its-sound.md). That takes in two further lines of the form `status = 9`, and the innermost function outside installed packages. An uncaught exception gets the same, and a forbidden line loses its colours.

**What is left.** Traces of 8c64a323 and before did not note those words. A single quoted word is still masked as a value. So is a field such as `worker=beta`: at first those counted, and an independent attempt to break the fix lost a sure crash to one. It lost another when any indented line counted.

**Test.** `test_a_word_that_its_name_leaves_out_still_makes_another_crash` and the two tests after it.
