# A test of the fuzzer failed when that found its toy's other bug first

**How it showed.** `test_the_fuzzer_finds_that_bug_on_a_chassis_with_no_switches_and_it_has_a_page` failed for 3 of 51 seeds, with a crash of the controller where it expects one of the client.

**Found by.** The test suite.

**Cause.** The test, and not Winnow. The toy's first replica calls its peer once as it starts, and dies if that is down. The fuzzer was right to report that.

**Fix.** In this test the toy is given no peers. Its assertions are as they were, and the client's crash was found for all 51 seeds.

**Test.** That test, in `tests/testbed/channels/test_shrinking.py`.
