# A long result was certified by replays that ran past another violation

**How it showed.** The export of a result of 36 inputs ended in another bug at its first input.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** A replay of over 32 inputs carries on past other violations, and such a hit counted in a certificate.

**Fix.** It is a miss in a batch, and `verify` does not count it. Once a batch has had one, the search takes such hits back, and counts no more of them.

**Test.** `test_a_result_keeps_the_input_without_which_another_violation_comes_first` in `tests/minimize/test_driver.py`.

**Cost.** Such a search loses a batch, and cuts again from its last clean trace.
