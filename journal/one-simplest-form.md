# One simplest form

**The problem.** 373 results of 8 bugs were listed as 30. Only 5 of 71 results of a bug that needs ten moves had ten inputs. Inputs were only ever left out, so a move
that only cleared a port stayed, as did a flap that only steered a path. The grouping then tried to undo that, with rules on when one result is a variant of another.

## Rewriting

**Moves are rewritten in every candidate, not in a pass of their own.** Leaving out one move can turn a later one into nothing, so without this a cut fails for a reason
that has nothing to do with the bug. At first a move went to any free port. On a small network that made a host go straight back to where it had been, which is the trigger of
another bug, and the small network was lost. It now goes back only if there is no other port.

**A host starts where the pruned moves had put it.** In failure after failure on 400 switches, a move stayed only because the failing link or switch had no host otherwise. Aiming the fault at
the host's home would have renamed the witness, and a dead link's place is what tells two bugs apart. So the topology is changed instead, in every candidate: only for hosts that the witness or a kept input
concerns, so that a result stays close to the network that was fuzzed. Two such searches went from 6 inputs in 50 s to 5 in 27, and from 3 in 60 s to 2 in 49. A host that only steers routes, and that nothing names, still keeps its move.

**A fault is rewritten twice.** A pause would not become a crash, since the recorded orderings waited for messages that a dead replica never gets. It is tried again once the orderings are few.

**Paths are steered by the topology, not by renaming links.** To aim a failure at "the link that is in use anyway", its orderings and its witness would have to be renamed, and
a controller that picks at random has no such link. So the small network is built around the dead link, with a way round that is longer. Switches used to be cut by
the same group testing as inputs, after the result, for up to 90 replays: a median of 5 were left, and 293 at worst. Most random sets of switches are not even connected.
Three networks that are made for the purpose take 2 to 6 replays.

**A small network can fail by itself.** An invariant that asked for four links was violated on every smaller ring before any input, in the very words of the recording. Each such replay
took a whole `startup`, and would have passed for a hit with no inputs. Such a network is now given up, and a user's own invariant keeps its topology.

**A result on few switches must still be a test on many.** A script that exports a result and records it on the topology that was fuzzed would give the controller its free choice
back. So the export begins with the switches that it runs on.

**Not built.** Renumbering switches, and sorting independent inputs: the form uses letters, so neither would change a group. Rewriting a partition to a hold: a hold stops one channel and ends at
the next settle, so it takes several, and a result would grow.

## Grouping

Failures are now grouped by equality of one digest (`report/form.py`). The order in which results arrive no longer matters, and the filing of piles under each other is gone, with
the rules that a reboot does what a link failure does, that hosts may be making room, and that steps may be rushed or late. That code is last in 4488833.
One rule stayed: with three or more steps on the very thing that is hurt, other inputs do not count.
