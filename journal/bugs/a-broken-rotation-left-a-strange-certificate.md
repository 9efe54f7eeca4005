# A rotation that broke off left the coordinators a certificate that nothing verified

**How it showed.** The disk was full as `winnow configure --rotate-secrets` wrote its last file. The second try exited with 0, but `authority.pem` did not verify the coordinators' certificate, and no later rotation replaced it.

**Found by.** An independent check.

**Cause.** `coordinator.json` had a certificate from an authority that `store.json` never got. So it was taken for the operator's own, and kept.

**Fix.** A certificate is also replaced if its issuer has the name that Winnow gives its authorities.

**Test.** `test_a_rotation_that_broke_off_before_its_last_file_can_be_made_again`.

**Cost.** A certificate that was brought over from another Winnow farm is replaced too.
