# `--rotate-secrets` kept the TLS keys if `authority.key` was missing

**How it showed.** With `authority.key` moved out of the configuration's folder, a rotation exited with 0, and the stores' and coordinators' old keys were still trusted.

**Found by.** An independent check of the operator's tools.

**Cause.** A farm without that file was taken to have its operator's own certificates. For the same reason, `--store-certificate` then left the coordinators with a certificate that nothing could verify.

**Fix.** The farm's own authority is also known by the name in its certificate. A rotation makes a new authority, so it has no need of the old key.

**Test.** `tests/farm/operate/test_commands.py::test_a_rotation_replaces_the_farms_own_authority_though_its_key_is_kept_elsewhere`. Two older tests had used an authority of Winnow's own making as a company's. They now give it a company's name, and assert what they did before.
