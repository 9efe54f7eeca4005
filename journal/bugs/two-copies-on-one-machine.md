# Added stores could put two of a blob's three copies on one machine

**How it showed.** `winnow configure --add-stores s6` was run twice, or named a machine that had a store. Every store was whole, and 13 of 60 blobs were on only two machines.

**Found by.** An independent review of `422eb5c`.

**Cause.** Copies are placed by store, and nothing kept a machine from having two.

**Fix.** In a farm whose first five stores are on five machines, `configure` refuses a repeated host, for a new farm too. A farm that has one already is not whole, and `winnow stores` names the machine. Two names for one machine cannot be told apart.

**Test.** `tests/farm/operate/test_commands.py::test_every_blob_stays_on_three_machines_when_stores_are_added`, which now shows that the stores stay as they were, and the test after it.
