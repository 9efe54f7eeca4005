# A test's paused bucket still answered

**Found by** the test suite, on overloaded cores.

**How it showed.** `test_a_bucket_keeps_blobs_through_its_outages` failed in 5 of 18 runs: a store could list the bucket just after that had been sent `SIGSTOP`.

**Cause.** The test was wrong. A process stops only once one of its threads has taken the signal, and that thread may be waiting for a core while the others serve.

**Fix.** The rig waits until the kernel reports the stop. Then 12 of 12 runs passed under the same load. The test's faults and assertions are unchanged.
