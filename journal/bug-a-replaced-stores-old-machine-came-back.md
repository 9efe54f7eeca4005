# A replaced store's old machine comes back, and knocks out its replacement

**This bug is open.**

**How it showed.** A store was cut off, and replaced on another host. Once the cut had healed, the farm never became whole, and `winnow stores` blamed the new store. The loss of two others then stopped the farm until all five were back. Nothing was lost.

**Found by.** An independent check of the running farm.

**Cause.** The old machine has the same name and the same secrets, and no store asks whether the others still list its address. NATS throws the two servers out in turns, as duplicates. Receipts count by name, so the old disk might also be one of the three that acknowledge a write. That has not been shown.

**Fix.** None has been tried. A store that the others list at another address could stay out, but while they are restarted one by one with the new address, they disagree about which of the two that is. Such a rule changes who may vote, so it must first pass the model. The guide now says to keep the old machine off.

**Test.** `tests/farm/launcher/test_replaced.py::test_a_replaced_stores_old_machine_does_not_disturb_its_replacement`, which is expected to fail.
