# Sitting between processes that all have the same addresses

## The problem

The first proxy gave each replica its own list of addresses, so that the port on which a call arrived told who was calling. etcd could not
form a cluster that way: it derives the cluster's id from the list, so all members need the same one. OVSDB is stricter still, and listens on
the very address that it advertises. With one list, Winnow must find another way both to get in between and to know the caller, or no
partition can be applied.

## The options

| | Knows the caller | Listens where it advertises | Needs |
|---|---|---|---|
| A. A port for each pair (4488833) | always | yes, on its own entry | a list for each replica, which etcd refuses |
| B. One proxy port for each member; look up who holds the calling socket | if it is still open | no | nothing |
| C. The keeper takes over `connect` (seccomp notification, `pidfd_getfd`) | always | yes | Linux 5.6, and the right to trace one's own child |
| D. `LD_PRELOAD` on `connect` | always | yes | a compiler; never reaches Go or a static program |
| E. A network namespace for each process | always | yes | user namespaces; hides the host's network from existing targets, and every `run` command must enter one |

B and C were built; D and E were ruled out by their last column. `python -m bench.callers`, on three cores of a shared machine, 3,000
calls a run, three runs of each by turns:

| The caller | B: known | C: known | B: `connect` | C: `connect` |
|---|---|---|---|---|
| waits for an answer | 3,000 each time | 3,000 each time | 53 to 56 µs | 387 to 466 µs |
| sends and hangs up | 0, 2 and 1 | 3,000 each time | 41 to 53 µs | 298 to 363 µs |

## The choice

C, with B where C is forbidden. B was the first plan, and is what most would write. But a connection for each message is a common style in
small controllers, and there B is not merely racy: it loses nearly always, because the kernel completes the handshake by itself and a closed
socket has no owner. Partitions would have leaked without a sign, on targets that work under A. C costs a third of a millisecond for each
new connection, and nothing afterwards.

C also keeps old targets whole that find themselves in `{peers}` by their own port, or listen on their entry of it, since the list now holds the real ports.

The keeper connects the borrowed socket itself. Rewriting the address in the caller's memory and letting the call go on would be shorter, but a
program that reuses that address later would find it changed. The caller is marked by a source address, 127.process.machine.1, so the keeper
need tell Winnow nothing, and there is no message that could arrive after the connection.

B's failure is never silent: an unknown caller gives a warning. Not tried: C on aarch64, for which it has the numbers, and under Docker's
default profile, where the probe of `pidfd_getfd` should choose B.

## Streams that must not lose bytes

A partition used to delete reads from an `opaque` stream, and etcd panicked in 8 of 10 runs. The rule now sits in the exchange, below every
policy: on a reliable channel, a message that is lost for any reason resets the connection. So no scenario, fuzzer or replay can make a hole.
A partition stalls such a stream.

`python -m bench.etcd_under_faults` has three writers put keys over gRPC through 30 random partitions, drops, resets and slow channels. In 10 runs
on three cores (25,000 to 34,000 events each; Raft's port opaque in five, and `http1` in five) no member exited, and none of 10,526 acknowledged
writes was missing from any member. With opaque streams made lossy again, etcd panicked in 5 of 5, so the check can fail.

Stalls and slow channels keep a message *before* the policy sees it. The other choice was to record it as held. Then a settle would wait for
it for ever, and the gate would need a second kind of hold that it may not release. The price is that such a message is recorded when it
arrives, and not when it was sent.

## A process is not a node

Messages still go between replicas, and a `Route` says which processes and which connection. Making each process a node would have given
the same causal order (causes are kept for each process), but every reader of `~node` would have had to learn that it may not be a replica.
