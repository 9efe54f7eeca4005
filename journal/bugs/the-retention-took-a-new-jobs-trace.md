# A job of replays that was accepted during a sweep lost its trace

**How it showed.** The request came after the sweep had looked for jobs, and before the stores had deleted. The job was accepted, and waited for ever.

**Found by.** An independent review of `422eb5c`.

**Cause.** The request only looked whether the blob was there, and wrote nothing that the sweep's compare-and-set would meet.

**Fix.** It first repeats the trace's `Saved` mark with the present time. Either the sweep then meets a conflict, or the request finds `Deleting` and is refused. The old time would not do, since the next sweep could come before the job is written.

**Test.** `tests/farm/records/test_trace_registry.py::test_a_job_of_replays_is_either_refused_or_keeps_its_trace_from_the_retention`.

**Cost.** One more write for each job of replays, and a trace's age now counts from when it was last replayed too.
