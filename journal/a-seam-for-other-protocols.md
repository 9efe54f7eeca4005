# A seam for other protocols

## The problem

Replay, fuzzing and diagnosis unpacked FLOW_MODs by byte offsets, and listed OpenFlow's types. Five lists of "the writes" gave four answers, since each mixed in what its own
caller also needed: barriers, role requests or removals.

## What was chosen

Each type of message has one class, and a *write* is what changes how a switch forwards. A caller that needs more now says so, as in "a write or a barrier".
A protocol is a record of such classes and of a few functions on bytes. A switch is a `Device`. An import contract keeps OpenFlow's modules inside `fabric/`.

| Option | Why not |
|---|---|
| Record each message's class and name in the trace | Stored traces lack them, so the bytes must be read anyway. Not built |
| Hand the protocol to every function that reads a message | Some thirty modules would carry an argument with one possible value. Not built. A second protocol will need `protocols/southbound.py` to choose, by a message's first bytes or by the target |

On 134 recorded failures of seven targets, the code before and after gave the same fingerprints and signs for the last 20,000 records, the same study, the same plan for the last 40 inputs, and the same diagnosis.
One thing is meant to differ: METER_MOD, PORT_MOD and TABLE_MOD are now writes everywhere.

## What still names OpenFlow

The contract sees imports, and not strings. Types are still named where chatter is told from work, in the fuzzer's list of what may be dropped, in `winnow check`, and in the reports' wording.
`Forwarding` still carries an OpenFlow `Rule`, into which [a router's route](routers.md) is translated.
