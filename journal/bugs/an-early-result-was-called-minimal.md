# "No input can go" was said of an early result

**How it showed.** By reading, and then in a simulated search. The search certified 26 inputs along the way, and went on to the ten that the bug needs. Those failed every batch. It ended with the 26, and said "no input can go".

**Found by.** Its author, while reading the code for other cases.

**Cause.** The reason was worked out for the smallest trace. When that could have no further batch, the search fell back on a certified one, and kept the reason.

**Fix.** If the trace that it falls back on has other inputs, the reason is "a smaller lead could not be certified", and the result says that parts of it may be needless.

**Test.** `test_an_early_result_is_not_called_minimal_when_no_smaller_one_could_be_certified` in `tests/minimize/test_outages.py`.
