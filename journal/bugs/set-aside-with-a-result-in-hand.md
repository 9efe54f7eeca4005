# A search that was set aside could lose the result that it had certified

**How it showed.** A search that was set aside while its result was assembled ended `failed`, and one with an early result never carried on. Both went with the probes. But a search that was given up as needless at that moment still ended as a `duplicate`, and its own certificate was never published.

**Found by.** An independent review of `422eb5c`.

**Cause.** A job gave up its place as soon as it held no task, also between the assembly of its result and the check of that.

**Fix.** A search publishes what it has certified before it gives up its place.

**Test.** `tests/farm/simulation/test_set_aside.py`. Its two first tests no longer go by way of probes.
