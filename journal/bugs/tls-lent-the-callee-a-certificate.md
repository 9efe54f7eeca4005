# A port with `tls` lent the callee a certificate

**Found by** an independent check of one run's verdict at 8211b88c.

**How it showed.** A store served a self-signed certificate in place of the one that it was given. On real machines its caller refuses that. Under Winnow the calls succeeded, and the run passed.

**Cause.** Winnow took any certificate from the callee, and showed the caller the configured one. Only the caller's was compared.

**Fix.** The callee's certificate is compared too, and is read again in case it has been renewed. If it is another, Winnow cannot imitate the callee, so the run has no verdict and says why.

**Test.** `test_a_callee_that_shows_another_certificate_than_the_named_one_does_not_pass`.

**Cost.** A target whose callee uses keys that `tls` does not name must now name them.

**What is left.** Only the first certificate of a chain is compared. Winnow's switches still take any certificate from a controller.
