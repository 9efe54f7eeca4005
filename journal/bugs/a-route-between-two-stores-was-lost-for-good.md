# Two stores lost a NATS route for good, and all five said that they were whole

**How it showed.** After stores had been paused, one of the three routes between two NATS servers never came back, in about 3 of 77 tries. If it was the ledger's, the farm took no write
once two other stores were lost. If it was the bus's, coordinators at the two stores took each other's jobs every 8 s. `winnow stores` exited with 0 throughout.
`test_dead_ends.py` [failed now and then](../where-recovery-went-slow.md#a-connection-that-never-came-back) for this reason.

**Found by.** An independent review of `422eb5c`.

**Cause.** If a route is closed while its handshake is being handled, nats-server 2.15.1 registers the closed connection, never removes it, and turns each later one away as a duplicate.
Three older releases do the same. Winnow asked only whether three stores were in touch on the ledger's route, and watched neither of the other two.

**Fix.** `launcher/routes.py` probes all three routes to each store that anyone hears.

- A store that lacks a route is not whole, and says so.
- After 8 s one of the two restarts its server, if three others commit. The wait doubles with each restart that does not help.
- With only three stores left no server can be restarted. The third store then passes hellos and committed messages on between the other two, and commits as usual.
  Of two stores that lack the bus's route, the later sends its coordinators and workers to another store.

**Test.** `tests/farm/storage/ledger/test_routes.py`. A test that only paused whole farms, `test_every_route_comes_back_after_stores_were_paused`, could pass by luck, and is not kept.

**Cost.** Twelve small messages a second from each store. A store that restarts its server does not vote until it has returned, which takes two seconds with a small ledger.
