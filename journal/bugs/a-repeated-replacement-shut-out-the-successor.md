# A repeated `--replace-store` shut out the new machine

**How it showed.** The same command, run twice, issued another identity. The next store that was restarted then shut out the running successor.

**Found by** reading the code.

**Cause.** `STORE=HOST` with the store's present host was taken for a replacement in place.

**Fix.** That is refused for a store that has been replaced before. `STORE` alone still replaces it in place.

**Test.** `tests/farm/operate/test_slips.py::test_a_repeated_replacement_does_not_shut_out_the_new_machine`.
