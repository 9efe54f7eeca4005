# While three blob ports dropped packets, new work was never refused

**How it showed.** A firewall dropped packets to the blob port of three stores. Each trace and campaign got `recovering`, so `winnow campaign` gave up only after 68 s, and `/v1/farm` showed no refusal. Nothing got in.

**Found by** an independent record of clients' requests at 9623d6fa. 8c64a323 has it too.

**Cause.** A coordinator knew of an outage only from the stores' reports, which come over another port.

**Fix.** It also asks the blob servers for room, half a second after each answer. A failure that the reports do not explain is its reason to refuse.

**Cost.** Each coordinator makes about eight more small calls a second. With a bucket it makes two, each of which lists the bucket once.

**Test.** `test_new_work_is_refused_by_a_coordinator_to_which_three_blob_ports_are_silent`.
