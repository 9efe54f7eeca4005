# A webhook's receiver killed every coordinator

**How it showed.** All three coordinators ended if the receiver sent a TLS alert, set a cookie that was not ASCII, or redirected to a bad name. One that took 6 s to answer got the same post for ever.

**Found by.** An independent review of `422eb5c`.

**Cause.** Only httpx's own errors were caught, and the news moved on to the next coordinator that was alive. httpx's limit of 5 s came before ours of 10.

**Fix.** Any error of a post counts as a refusal, and any error in working out the news is logged and tried again. No cookie is kept, and only our own limit on time applies.

**Test.** `tests/farm/triage/test_receivers.py`. Its tests run the coordinator's task against a real receiver, without the stores.
