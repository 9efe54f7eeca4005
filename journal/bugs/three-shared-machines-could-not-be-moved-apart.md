# By the documents, three machines with two stores each could not be moved apart

**How it showed.** The third replacement needs an old machine to be declared erased. The documents said to keep each until `winnow stores` exits with 0, which it does not while any machine has two stores.

**Found by** an independent check of the operator's tools at 9623d6fa.

**Cause.** That exit status had got a further condition.

**Fix.** The changelog names the line in the old store's log to go by, and the manual says what "erased" means on a host that keeps another store.

**Test.** None, since only documents changed.
