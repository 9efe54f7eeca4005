# Two stores on each of three machines were accepted

**How it showed.** Half of the traces were on only two machines, and `winnow stores` exited with 0.

**Found by** an independent check of the stores at 8c64a323.

**Cause.** The check gave up if the voters had under five hosts. It also refused each move of a store that left two others on one machine.

**Fix.** A new farm is either all on one machine, or has one for each store. An existing farm on two machines or more is not whole while two stores share one, and its stores can be moved apart one by one.

**Test.** In `tests/farm/operate/test_slips.py`, `test_a_new_farm_on_several_machines_has_one_store_on_each` and the test after it, and `test_an_existing_farm_with_three_stores_on_each_of_two_machines_is_crowded`.
