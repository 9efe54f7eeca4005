# A test that is expected to fail was printed as failed

**How it showed.** With `--no-skips`, which CI uses, a test that was marked as expected to fail was listed as FAILED. So a known issue could not have a test.

**Found by.** An independent review of `422eb5c`.

**Cause.** pytest reports an expected failure as a kind of skip, and the option turned every skip into a failure.

**Fix.** The option passes over a test that ran and failed as expected. It still refuses a test that did not run, whatever its marks.

**Test.** `tests/test_options.py::test_no_skips_refuses_a_test_that_did_not_run_and_accepts_one_that_failed_as_expected`
