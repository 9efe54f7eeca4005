# `winnow stores --go-on` passed over `--wait` and `--give-up`

**How it showed.** With two stores dead, `winnow stores --go-on --wait 60` exited with 0 at once. A script could take that to mean that every store was whole.

**Found by.** An independent check of the running farm.

**Cause.** The command ended once the new epoch had started.

**Fix.** It refuses those options together, with status 2, before it changes anything.

**Test.** `test_an_operators_word_does_not_pass_over_another_option`.

**Cost.** A script that gave both must run the command twice.
