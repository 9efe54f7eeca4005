# The test of a second night failed now and then

**How it showed.** `test_on_one_machine_it_goes_on_past_each_bug_and_remembers_them` failed once, on an overloaded machine. The first job that ended in its second night was no duplicate.

**Found by.** The test suite.

**Cause.** The test, and not Winnow. It had interrupted the first night while a search was open. The second night rightly finished that search, before it had found a failure of its own.

**Fix.** The test passes over the end of a search that the first night began. It now also demands that the duplicate is of a failure for which the first night had a result, as an independent check advised.

**Test.** That one, in `tests/cli/farm/test_night.py`.

**Cost.** None.
