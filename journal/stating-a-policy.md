# Saying what a network is asked to do

**The problem.** Winnow knew one policy: a tenant's hosts reach each other, and nobody else. On Faucet an intended ACL deny was a blackhole, a
tagged host could not be described, a meter was refused with every entry that named it, and no frame was ever addressed to a router. These are
choices of design, so they were made by argument and then tried on real Faucet; nothing here was chosen by a benchmark.

## How the expectation changes with the configuration

| Option | What becomes of it in a search |
|---|---|
| A line of its own, `{"do": "expect", ...}`, beside the `run` that reloads | The search drops the reload and keeps the expectation. That "reproduces" every time, and certifies nonsense |
| A file of rules that the user's command rewrites | Sound, but the rules are in no trace and no story, and a new build's script could rewrite them to pass |
| **The rules are part of the input's declaration** | They come and go with the command. `winnow fixed` takes them from the trace |

A command that fails may have done its work or not: a timeout while a store has no quorum is the usual case. Taking either side gives false
alarms, so its rules become "either" until the next success.

Commands always run, also an undo whose input was never applied. Keeping track of what is in force looked tidier, but deleting a logical switch
deletes its ports too, and Winnow cannot know that.

Hosts, switches and replicas that an input names go into the line's usual fields, and not among its other arguments. So the search's cutting of the
topology, and replay's renaming of replicas, needed no change.

## What a rule forbids

The first thought was that `block` forbids any frame of the sender's to reach that host, as isolation does. But a switch floods a frame for an
unknown host, so every deny of an address would fail until its neighbours had been learned. A rule therefore speaks of frames addressed to the host,
and only tenants keep the stricter meaning.

Tags and MAC addresses are checked on arrival only where the topology has tags or subnets. Checking them always would be more exact, but it would change
the verdict on controllers that were written against "a frame has reached a host once it leaves by its port".

## Commands as invariants

They are not run in the settle's loop, which looks again after every message: a command takes tens of milliseconds, and makes messages of its own. They run once
the settle would have ended sound, and use what is left of its `grace`.

## Meters

Open vSwitch 3.1 got the same random meter-mods, and corrected four guesses. A missing meter is reported before a missing group. An entry cannot
name the controller's meter. Entries that go with a deleted meter make no flow-removed. And its user-space switch heeds a burst size even without the
flag for it; there we follow the specification.

An imagined frame passes every meter. A rate limit is no blackhole, and a verdict that hung on the state of a token bucket would not replay.

## What Faucet showed

- Routed frames that cross a switch with no hosts are copied to the controller there, every time, because their source is Faucet's own address, which it never
  learns. One copy to the controller rules a blackhole out. So on Faucet, a routed frame that is lost *beyond* such a switch goes unseen. Leaks and loops are seen.
- Now and then Faucet sends entries that name a meter after it has deleted all meters, and before it adds them again. The switch refuses them, as Open vSwitch does,
  and Faucet's cold start sends them again 8 ms later.
