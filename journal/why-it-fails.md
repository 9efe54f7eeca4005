# The page that says why it fails

**The problem.** Tried as a new user would, the pages led to the faulty mechanism for three of eight bugs. They told what was done and what broke, and
drew the messages between. But the deciding value was often cut off or in hover text, the controller's log was elsewhere and had no times, and nothing said
what *should* have happened.

## Log lines

A trace kept only the last lines of each replica, as one text. Two ways to give them a place:

| Option | |
|---|---|
| a record for each line | every reader of records must learn to pass over them, a replay could come to wait for one, and a chatty controller doubles its traces |
| **an attachment of the last 2,000 lines, each with the position of the next record** | kept. Nothing but the page reads it, and it is bounded. A minimal trace fits whole |

## What to compare

We first meant to diff the two runs' lists of events. Reading two *failing* replays of one result side by side ended that idea: they have other leaders, other random
paths and their FLOW_MODs in another order, so most lines differ. What is kept compares counts of like events after each input, and uses the certificate's five replays as a
filter: what varies among failing runs cannot be what makes them fail.

The first pages, of eight bugs of Kestrel and Heron, showed what was still wrong:

| Seen | Cause | Change |
|---|---|---|
| the top differences were ARP probes and reads of tables | the replayer calls a poll "real" when it follows a real message, which suits a gate and not a reader | a type that is ever periodic is so throughout, but for a handshake and for what an input caused. Reads are not compared |
| five of six differences were lines of a traceback | | the traceback has its own place, and is left out of the rest |
| "without step 1" was shown first, and all of step 3 was *extra* | with the switch never down, its coming up does nothing | runs in which every input still has an effect come first, and then those that show something *missing* or *different* |
| a message that only changed sides of an input was *extra* | in some failing run a late copy fell on the other side | its twin is looked for in the neighbouring step of the passing run alone |
| the master's FEATURES_REPLY was drawn 8 ms early | it had joined the wave of a backup's | a handshake is never one wave across replicas |
| an update was a line of route numbers | | lists of numbers give way to the words around them |

The passing run of a race is usually the one in which the input comes too *early*, since that is what dropping an ordering gives. The one in which it comes too late would often
say more, but the search has no reason to run it, and the page runs nothing.

Beside etcd, whole rows were HTTP headers, base64 and hex. Headers are dropped, base64 that holds text is decoded, and binary with no word in it is given by its size.

## Ids and clocks

Hiding every long number was the obvious rule, and it hides the one value that explains a bug of gossip: a digest that stays the same when it should change. So a value is hidden only
if it is the time of day, a long random word, a long number that is called an id, or another in most repetitions of its message. A heartbeat is shown when what is left of it changes.

## The diagram

It was one SVG, 1,100 units wide, with each label cut to the room left of its arrow. Nothing in an SVG wraps or unfolds without a script, and the page of `winnow report` has none. Each
row is now a line of HTML with a narrow strip of lanes beside it. Text wraps, folds are `<details>`, and it fits 390 pixels.

## The blind measure

**7 of 10, and 6 of 10 in [a second reading](#the-second-reading), where the aim was 8.** `python -m bench.morning.blind` makes numbered pages with the planted bugs' names struck out. A reader who had seen no controller's source or
README wrote down each faulty mechanism in two sentences, from the page alone, and only then opened the key. An answer counts if it says what the controller does wrong.

The pages were of failures that the fuzzer found in three controllers: the lowest seed of each bug, for 12 bugs drawn at random of 16, and of those the first ten that gave a
result or a best trace. One (`early-repair`) had no certificate.

| Bug | | What the page gave |
|---|---|---|
| `late-sweep` | right | the delete, and that a second of silence came before it |
| `tenth-move` | right | the counter in each update: 8 then nothing, where the passing run has 7 then 9 |
| `damping-expiry` | right | the log: damped, carrier lost, and a second later up |
| `torn-write` | right | a barrier still open, and the "left" line that only the passing run logs |
| `half-handshake`, `early-repair` | right | the traceback, and which reply had not yet come |
| `inherited-key` | right | the key's old `create_revision` under a new lease |
| `lost-update` | **wrong** | the right window and effect. But the answer was "the report is compared with the committed state", and the truth is that a commit clears a dirty mark. The two look alike from outside |
| `stuck-handover` | **wrong** | "the second move cancels the first one's clean-up". The truth is that the handover never ends, because the host is back at its origin |
| `thin-digest` | **wrong** | "a packet-in is lost while its switch's owner is paused". That is true of this result, which is no longer that bug: it fails in 4 of 4 replays with no bug switched on. The search had put a host's move right after a pause, which the fuzzer never does. Since then, a move that Winnow's own faults hide counts as no hit |

Two things could flatter the score. Six of the ten bugs were among those on which the pages were developed (they gave three right answers, and the other four gave four). And the reader
had seen the *names* `inherited-key` and `early-repair`, though not what they meant.

What misled the reader was then mended:

| Seen | Change |
|---|---|
| On four pages a step of the passing run was not the step in its heading. With an earlier move left out, a host was at its port already and was sent elsewhere; once a fault missed the master. Most "differences" came from that | the page says so, and such a run is shown last |
| The entry that closed the loop was among "16 earlier changes" that were left out | writes to the switches of the round are the last to be left out |
| A restarted replica's import warnings filled a screen | lines that a replica printed before it first listened are left out |
| "In full" hid the same id in a log line again | it shows the line as it was printed |

An earlier look at such pages had changed one more thing. A result with no ordering said "timing does not matter", also when its two inputs go in at one instant and that is the whole race.

## The second reading

**6 of 10**, at 680e176, with those mends in. The pages were of ten bugs drawn at random of 20, with one result of each that the fuzzer found on a fresh seed.
The reader read mostly the pages' text, and of five long pages only the first 28,000 characters.

| | Bugs |
|---|---|
| right | `takeover-gap`, `tenth-move`, `late-watch`, `cached-trees`, `stale-reply`, and weakly `thin-digest` |
| **wrong**: the right race and effect, but the wrong fault inside | `lost-update`, `inherited-key`, `stuck-handover` |
| **wrong** | `early-move` |

The reading also found things on the pages that were false or misleading. They were mended as follows. **The score has not been taken since.**

| Seen | Cause | Change |
|---|---|---|
| "Step 2 comes just after this", on rows long after step 2 | the plan's orderings were told as facts, but a replay waits only so long for a message | each is checked against the run. One that was not kept says so, and marks no row |
| A host started on a switch that the network did not have | the host had been pruned | only hosts of the network are named |
| A passing run began with a host at another port, unsaid | | its heading says so |
| A line was *missing* that the failing run had a step earlier | another replica logged it before the step in both runs, which hid the twin | twins are counted. Any difference also says if the other run has it after another step |
| "Must arrive second" stood above "must arrive first" | rows are in the order of sending, and a short hold is not drawn | the row says that it was held back |
| "The entry at fault" was a correct entry | it is only the last that the frame met | it is called that, unless it sends the frame to a dead link, a dead switch or an empty port |
| `delete table=all match=any` read as a wipe | its cookie was not shown | cookies and groups that narrow a delete are shown, and a cookie of one entry is given as that entry |
| "From replica 2 to replica 2", and short values in base64 | | "between the processes of replica 2". Short values are decoded beside a long one |
| "The step was another", of the same step | it had nothing to do, as a start with no crash before it | the page says that, and that all which the step sets off then counts as extra |
| A store's log of its own restart came first, and the deciding write was in a fold | | such lines weigh least, a message that names a switch with no master counts as bearing on it, and the gaps between marked rows no longer count against them |

Two things remain. The result of `tenth-move` holds one passing run, which has no input at all, so its page compares nothing: the host that moves is not in that run's network.
It seems that without its first move, the search starts the host on a switch that was pruned. And where the only passing run goes without a
fault, as for `inherited-key`, the differences are the whole recovery, and the page cannot tell which part of it is wrong.

## From the log to the code

Three of the four wrong answers had the right race and the wrong fault inside, which cannot be seen from outside. But a trace carries the controller's files, and for a script those are its source.

| Way to find the statement that printed a line | |
|---|---|
| Hook the language's logging, as `logging.setLogRecordFactory` would | exact, but for one language, and it changes the controller that is being tested |
| Parse the source | a parser for each language |
| **Match the quoted text of each statement that may log, with its holes left open** | chosen. It takes 90 lines for any language. Where two statements match equally well, there is no link |

Two things on the pages misled, and are mended:

- **A loop's page marked an entry that was right.** The witness has the entry of the hop at which the walk noticed the loop, which is chance. The page now rebuilds the tables, and shows the entry at the switch
  of the loop that is nearest to the addressee, since that one must lead the frame away. For `stuck-handover` it is the entry that should have gone. Our first thought was to take the oldest entry of the loop,
  but a route that was right all along is older still.
- **For a bug of a timer, the run that "passed" had only stopped before the timer fired.** Whatever the failing run does after the passing one has ended is now left out of the comparison, and a run that leaves nothing else to compare is not shown.

A planted bug stands behind a switch that names it, so the code on a page would give the answer away. `bench.morning.blind` therefore replaces each switch by the branch that it takes, and leaves out the comments.

## The third reading

**10 of 10, and 7 of 8 more.** The readers were the project's own, and were kept from the repository, the controllers' READMEs and the key. The fuzzer found 20 bugs of three controllers on seeds from 6001. We shuffled
the bugs, and minimized the failure with the lowest seed of each. The first ten made the measure, at 7930d0a. That draw happened to lack all three bugs whose inner fault had been missed before, so another reader got the rest.
Two of those (`thin-digest` and `rollback-order`) had no result within their five or seven minutes, and so no page.

| | Bugs |
|---|---|
| right, of the first ten | `retired-group`, `early-repair`, `half-handshake`, `stale-retirement`, `cached-trees`, `stale-reply`, `tenth-move`, `late-watch`, `assumed-master`, `early-move` |
| right, of the other eight | `takeover-gap`, `late-sweep`, `inherited-key`, `lost-update`, `torn-write`, `single-claim`, `damping-expiry` |
| **wrong** | `stuck-handover`. The answer had the right entry, and that neither handover ever ends, but not that this is because the host is back where it began |

The second reader needed the code on the page for three of the eight, and it helped with two more. A reader could see the code on one page while judging another of the same controller, which may flatter the score; the first said that it did so twice.
Against that, a mistake of ours showed the first reader Heron's code with its bugs switched *off*. The reader noticed that the code could not have given the trace, and was right all the same.

One statement on a page was false, and is mended: a write was put down to a timer although the replica's own store had just answered. These remain:

- The sentence on the controller's mistake misled on five pages. It says "while replicas are out of touch" also when one has only lost its watch or has just rejoined, and it called `tenth-move` a race.
- Code that logs nothing is not shown, and that is often where the fault is.
- A passing run that lacks the fault tells nothing, and its "differences" are noise.
