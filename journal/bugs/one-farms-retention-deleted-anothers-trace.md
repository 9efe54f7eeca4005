# One farm's retention deleted a trace that another had acknowledged

**How it showed.** Two farms had one bucket and prefix, and the same file was submitted to both. The retention of the first deleted the object, and the second answered "was saved, but no store has it now".

**Found by.** An independent check of suspected losses at 8211b88c.

**Cause.** An object was named only by its hash and generation, so two farms had one object, and each deleted by its own ledger.

**Fix.** Each object's name ends in its farm's id, and a farm deletes no other. [The decision](../deleting-only-on-proof.md) has the options.

**Test.** `tests/farm/storage/blobs/test_bucket.py::test_no_deletion_takes_an_object_that_another_farm_may_rely_on`.

**Cost.** Objects that an earlier release wrote are never deleted, and reading one takes a listing besides. Each deletion takes one more listing. A store of an earlier release cannot read the new names.
