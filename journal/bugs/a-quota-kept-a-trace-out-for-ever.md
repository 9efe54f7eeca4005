# A machine that had once filled its quota never got a failing trace of over 1 MiB in again

**How it showed.** In 80 s, 5.6 MB of a machine's quota came back, and its trace of 1.1 MB was still refused. The documents also admitted that a restart forgot the quota, and that a bucket had none.

**Found by.** An independent review of `422eb5c`.

**Cause.** Each chunk was charged as it came. So each try paid for its first chunk with all that had come back, and was refused at its second. And a put needs three stores at once, each of which charged again for a copy that it had.

**Fix.** A store decides at the manifest, which gives the size. It lets a blob as large as a trace in while any quota is left, and charges only for an upload that succeeds and is new to it. Charges are saved every five seconds, and a bucket counts as a disk with a terabyte free.

**Test.** In `tests/farm/machines/test_shares.py`, `test_a_failing_trace_gets_in_once_the_quota_has_had_time_to_come_back` and the four tests after it.

**Cost.** A machine can pass its quota by one blob of up to 256 MiB.
