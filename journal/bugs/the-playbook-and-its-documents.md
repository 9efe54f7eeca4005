# The playbook's machines did not work as the documents said

**How it showed.** `winnow install` as the worker's user failed, since that user has no home. By reading, three more things were wrong. The playbook starts a new store first, which the documents forbade. It waited an hour for a store that its inventory lacked. And on Ubuntu 24.04 it would succeed though no worker could start.

**Found by.** An independent review of `422eb5c`.

**Cause.** The unit sets `WINNOW_INSTALLS`, which no document named. The documented order of adding a store could not be followed safely, since no store is whole while a configured one is silent. But in the playbook's order, a node with the old list could be told that a blob did not exist, if its two other holders were wiped just then.

**Fix.** The worker's advice and the documents name the folder. A reader says how many stores it knows of, and a store that knows of more answers "unavailable" in place of "not found"; so the playbook's order is safe, and is now the documented one. The playbook checks its inventory first, and that the worker's user may make namespaces. It has still not been run on Ubuntu.

**Test.** `test_a_node_that_has_not_heard_of_a_new_store_is_not_told_that_a_blob_is_absent` in `tests/farm/storage/blobs/test_client.py`, `test_the_playbook_stops_at_once_for_a_store_that_its_inventory_lacks` in `tests/deploy/`, and `test_a_workers_advice_names_the_folder_to_install_in` in `tests/farm/worker/test_installer.py`.
