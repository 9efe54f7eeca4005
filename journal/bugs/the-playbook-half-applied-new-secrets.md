# The playbook half applied new secrets

**How it showed.** Run after `--rotate-secrets` without `all_at_once`, it replaced every machine's files and then waited an hour for "unreachable" stores. Each store that restarted dropped out.

**Found by** an independent check of the operator's tools.

**Cause.** It checked only that the releases could work together.

**Fix.** It also compares each store's secret and authority with the new ones, and stops before it changes anything that runs.

**Test.** `tests/deploy/test_deploy.py::test_the_playbook_stops_for_new_secrets_before_it_changes_anything`.
