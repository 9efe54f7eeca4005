# No verdict unless the run was like real machines, and judged something

Independent checks of 984b4db8 found runs that passed or failed for a reason that lay in Winnow. None of these decisions was timed.

## TLS

**Problem.** Winnow ended the caller's handshake first, with a protocol that it had guessed, and only then called the callee. Of three pairs, two broken ones passed and a correct one was blamed.

| Option | Why not, or the result |
|---|---|
| Keep the guess, compare afterwards, and give no verdict if the two differ | Not built. A caller that offers several protocols to a callee with none is common and correct, and would never be judged |
| Ask the callee on a connection of its own | Not built. The callee would see a call that nobody made |
| Greet the callee with the caller's offers, wait in the middle of that handshake, and give the caller the callee's choice | Chosen. All three pairs get the verdict of their own handshakes, and so do seven more in the tests |

Winnow must know the callee's protocol before it answers the caller, and whether the caller shows a certificate before it ends the callee's handshake. So it reads the callee's answer a record at a time, and stops once the choice is known.
A callee that puts all of its answer into one record leaves no place to stop at. Winnow then shows the caller's certificate. If that was asked for and the caller has none, the run has no verdict. No test has such a callee, since OpenSSL sends a record for each message.
`ssl` cannot set the ciphers of TLS 1.3, and can set only one curve. So Winnow offers the caller's first curve if that lacks X25519, and a run has no verdict if the callee chooses a cipher or a group that the caller did not offer.
Nor can `ssl` set the signature algorithms, so two ends that shared none passed. To read the callee's choice, and give no verdict if the caller had not offered it, would also take the verdict from a correct caller with a short list. So Winnow calls OpenSSL through ctypes, and offers the caller's own list. If that cannot be done, a caller that lacks the usual algorithms has no verdict.
For a client's certificate Winnow signed with whatever the key allows, so a caller that shared no algorithm with the callee passed. To compare the caller's signature with the callee's list afterwards would take the verdict from a correct caller whose second choice fits. To read one record further would not do for a callee that sends a single one.
OpenSSL can stop a handshake where it is asked for a certificate. So Winnow reads the callee's answer up to there, and asks the caller for just the callee's algorithms. That is also the place to stop at which a single record lacked. A pair with nothing in common is now refused, and one that shares the second choice passes. The test's pair had passed only with TLS 1.2, since 1.3 ties the hash to the key's curve.
A request after the handshake comes too late for that. A Python that has OpenSSL built in hides the call, and keeps the earlier way.

## Shared networks

**Problem.** Four detectors looked for traffic that had crossed a partition on an undeclared port: the table of closed sockets, the listeners' queues, the kernel's announcements of freed sockets, and its count of datagrams. [A reset call whose server keeps the socket](bugs/resets-and-datagrams-crossed-a-partition.md) escaped all four.

**Decision.** A partition counts only if there is no way round it. An undeclared listener or a UDP socket costs the verdict whether or not it is used. The four detectors are gone.

**Cost.** A correct controller with an idle port is no longer judged under a partition in a shared network until that port is declared. The message names the process and the port. Private networks, which are the default, are not affected. A listener that opens and closes between two looks, 0.1 s apart, is still not seen.

## A restarted replica that may be loading

**Problem.** A violation that ended within `startup` of a restart that the majority needs had no verdict, since the others may have been waiting for that replica.

**Decision.** They were not if that replica's machine used no CPU in the whole `grace` before the violation ended. That judges the three cases that were marked as expected to fail, and spares a pair whose takeover does wait for the loading one's vote.

**What is left.** A replica that wakes for heartbeats cannot be told by its CPU time from one that polls while it loads. Counting only its messages was not built, since a replica can also vote through a file or a lock.

## Invariants that judged nothing

`needs = "all"` asked for every machine to be in service, and among routers the machine with the number 0 has no process. So such an invariant never ran, and `winnow check` said that it held. That command now names as holding only what has judged something. It refuses every idle invariant but one of a state, which may need harsher faults than its own.

`blackhole` counted as having work if two hosts shared a tenant. But it excuses hosts that no path joins, so on a topology of islands it excused all. It now has work only once such a pair has been joined.
