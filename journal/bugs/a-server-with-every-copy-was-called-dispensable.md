# `grow` said that the loss of a server was survived, while it had every copy of some traces

**How it showed.** A farm on one server had been given three further stores there. After four voters had been moved, `grow` ended with "The loss of any one machine is survived." The server was then lost, and with it 25 of 150 acknowledged traces.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** The sentence counted only voters, and took their hosts from the configuration's file. Stores that hold only blobs were left out, and a move counted as soon as it was written down.

**Fix.** `what_one_loss_costs` goes by the record that the running stores report. It counts every store of a machine, since an upload may land on any three, and it does not count on a new machine that has yet to fetch its share. `grow`, `up` and `winnow stores` all use it. `winnow stores` now also looks for lost blobs on a farm that still has two stores on its server.

**Test.** `test_stores_that_hold_only_blobs_count_towards_what_a_server_takes_with_it` and `test_a_move_counts_only_once_the_new_machine_has_the_copies` in `tests/farm/operate/test_growth.py`.

**Cost.** `grow`, and `up` on a shared farm, ask the stores once more, which takes up to a second.
