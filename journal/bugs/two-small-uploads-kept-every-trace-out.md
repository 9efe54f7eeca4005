# Two small uploads kept every trace out of a coordinator

**How it showed.** After two findings of 74 kB, each with 100,000 subnets, no user's trace was taken for 45 s. By arithmetic it would have been an hour.

**Found by.** An independent review of `422eb5c`.

**Cause.** Each subnet was held against every earlier one, in one of the two slots that all uploads shared. There were more such cases: each rule of reachability was held against a list of all hosts, and a regular expression of 200 kB can take minutes to compile.

**Fix.** The two checks no longer take quadratic time, and findings have a slot of their own. Since no list of slow cases would be complete, any check of what a stranger has sent is given up after 5 s of CPU, and the request is refused.

**Test.** `tests/farm/frontend/api/test_intruders.py::test_two_findings_that_are_slow_to_check_keep_no_trace_out`, and `test_a_request_that_is_slow_to_check_in_any_way_is_refused`.

**Cost.** The check of a target and a topology runs under Python's profiling hook, which slows that part of an upload.
