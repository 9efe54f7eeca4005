# The coordinators' TLS key outlived a rotation

**How it showed.** After `winnow configure --store-certificate` alone, `authority.pem` no longer verified the coordinators, and `--rotate-secrets` kept their key without a word. The command also said to restart the nodes in turn, though nodes with different authorities cannot talk.

**Found by.** An independent check of the operator's tools.

**Cause.** The farm's own authority was dropped while a certificate of it was still in use.

**Fix.** That is refused, unless the coordinators get a certificate of the operator's too. A change of the authority says that every node must stop, and a rotation says that the operator's own certificates stay.

**Test.** `tests/farm/operate/test_commands.py::test_the_coordinators_are_not_left_with_a_certificate_that_no_rotation_replaces`.
