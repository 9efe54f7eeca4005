# A first call that Winnow had refused was blamed on the caller

**How it showed.** A process called an undeclared port that its neighbour had opened late, was refused, and exited. That was a `crash`.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** Winnow finds such a port only by that call, and counted on a second try.

**Fix.** Until the caller has got through, a violation gets no verdict, and the run names the port.

**Test.** `test_a_refused_first_call_to_a_late_port_is_not_blamed_on_the_caller`.
