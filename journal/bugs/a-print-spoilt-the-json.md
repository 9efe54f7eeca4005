# A `print` in an invariant spoilt the output of `--json`

**How it showed.** `winnow record --json` wrote the lines of an invariant in Python before its object, so `jq` could not read that.

**Found by.** An independent check of the clients.

**Cause.** Such an invariant runs in Winnow's own process, and had its standard output.

**Fix.** While it is imported or called, `sys.stdout` is standard error. So is descriptor 1, which a program that it starts inherits.

**Test.** `test_what_a_function_prints_stays_out_of_the_json` and `test_and_so_does_what_a_program_prints_that_it_starts`.
