# A router that did not forward passed

**How it showed.** A fabric with `ip_forward` at 0 was clean.

**Found by.** An independent check of upgrades and invariants at 3cb07e16, as a lead.

**Cause.** Only routes were read, and the setting began as the machine's own.

**Fix.** A router boots with forwarding on. If it is switched off on any port, the run has no verdict, and says why.

**Test.** The last case of `test_forwarding_that_the_main_table_does_not_show_gives_no_verdict`.
