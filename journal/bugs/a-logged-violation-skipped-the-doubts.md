# A violation that counts at once skipped Winnow's doubts

**How it showed.** A thread died since Winnow had refused its call to an undeclared port. That was blamed on the controller, and certified.

**Found by.** An independent attempt to break [a fix](uncarried-traffic-was-blamed.md).

**Cause.** Only exits and settles asked whether Winnow's network may have caused a failure.

**Fix.** `exception`, `never`, `hitless` and a real frame's leak ask too.

**Test.** The second case of `test_replicas_that_all_fail_for_lack_of_ipv6_are_not_blamed`.
