# Noise that looks like the cause and is not one

## The problem

A corpus trace has some 2,300 inputs of the same kinds as its cause, with the bug switched on all
along. If the noise sets the bug off, the trace ends early or has two causes. Worse, minimization
replays subsequences, in which everything comes closer together, so noise that is harmless only
by its timing would supply new causes as it is pruned.

## Options

- **The fuzzer's own bursts as noise.** Not tried: the fuzzer is meant to find these bugs, and does.
- **Noise in another part of the network.** Harmless, but a minimizer that looks at the
  neighbourhood of the violation would get the answer for nothing.
- **Motifs that are harmless by structure** (chosen). Each has the shape of a cause and lacks one
  conjunction: a link flaps with the same aim, but no route can use it; a role request is dropped,
  but a backup's; a link fails just after an election, but an idle one. Faults that overlap claim
  their switches, links and hosts, and keep off each other's.

The chosen noise does keep off the cause's own switch, its links and its two hosts, for the whole
trace. So for bugs whose witness lies at that switch, a guess by neighbourhood does well here, and
may do worse on a fuzzer's trace. stale-retirement is there to defeat that guess.

## Size

The first mix needed 2,000 to 3,400 inputs and 45 to 74 s to reach 170,000 events. Larger bursts and
more failures of links that carry routes brought that to 38 to 45 s. Then we found settles waiting
55 to 120 ms for a controller that batches for 15. Nearly every burst had a drop, a hold or a
channel failure in it, and the testbed learns its delay only from bursts that have none. With more
than half of the bursts plain, a full trace takes 35 to 37 s at a load of 20, and 38 to 48 s at 60.

## What the notes caught

The controller's note first blamed lost-update in 2 of 10 full recordings whose noise could not
cause it. As far as we can tell the note was wrong: a harmless swallowed event made it look again
0.3 s later, just as a busy switch was failing anew. It now leaves out links whose news is pending.

With all ten bugs on, at a load of about 60, 90 cases (50 small, 20 medium, 20 full) needed 9 more
tries. Seven were the flaky bug not firing, one was damping-expiry not firing, and in one the noise
did set off lost-update. So the noise is harmless by structure only so long as a settle does not
end early, or so we read that one; the check against the notes is what keeps such a trace out.

Ten more full cases, at a load of 50 to 90, needed 4 more tries: the flaky bug once, and three times
in one case the noise set off another bug (rollback-order twice, assumed-master once). We did not
find out how; elections that nobody asked for, on a machine so overloaded, would explain both.
