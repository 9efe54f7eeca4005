# A line that was written over the same text passed

**How it showed.** A state or a forbidden line that landed on its like in an old log counted once. The run passed with a warning, or with none if the file was closed at once.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** The doubt was only a warning, and a write that changed nothing looked like `touch`.

**Fix.** `touch` also sets the time of access, which Winnow's own reading now leaves alone. The old lines in doubt are searched, and take the verdict if one is a violation or a judged state. Any other log keeps its verdict.

**Test.** `test_a_forbidden_line_in_a_compressed_file_or_over_its_like_does_not_pass`.
