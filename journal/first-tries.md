# First tries, from the documents alone

**The problem.** Those who wrote a guide cannot tell what it leaves out. So a reader who had not seen Winnow tried two things with only the README and the pages that it links,
on two cores of a busy machine. The reader typed fast and made no pauses, so the times say how long the tools take, and little of how long a person would.
The third such trial is [the blind measure](why-it-fails.md#the-blind-measure).

## A controller of several processes

The controller was written for this, and is not in the repository: 170 lines on os-ken 5.0, three replicas, each beside a member of etcd that holds the leader's lease and the hosts'
places. No bug was planted in it, and nothing in Winnow was tuned on it.

`make install` took 26 s. From `winnow init` to the start of the first fuzz run took under two minutes, with five failed checks on the way, where the aim was ten minutes.
Nine more mistakes were then made on purpose. Whenever a process had been started, `check` showed its log. What was in the way:

| Mistake | `check` said | Now |
|---|---|---|
| `{store_address}` before there is such a port; etcd's table copied without its `[lists]` | did you mean `{peer_address}`? | it also says where a port or a list is declared |
| `install` with no `PYTHONPATH`; a module left out of `files`; a fixed OpenFlow port | only the log, or what the port should be | a hint names what the target file lacks |
| the example's `http2` kept for a client that speaks HTTP/1 | `ok`, "as http2", beside a warning | a note, with the framing that fits |
| an exception between two role requests | take `one-master` out, if it never asks for a role | it says that roles were asked for, and points to the logs |
| `needs` beside the top-level `command` | unknown key | the guide says to make the controller a `[[process]]` |

Left as it is: a failed check of three replicas with etcd prints some 240 lines of logs, most of them etcd's. The verdict comes last.

### Its bugs

The fuzzer found two failures. Minimizing them went far worse than the guide leads one to expect.

| Failure | Minimizing | |
|---|---|---|
| 898 inputs, 259 s. A host's move is lost while no replica acts as leader, and that shows 129 inputs later | **no hit in 19 minutes** and 19 replays, and then stopped | before late edges, one replay at a time |
| 53 inputs, 7 s. Two switches reconnect, and the master no longer routes through them | 6 inputs and 3 orderings after **39 minutes** and 419 replays; it comes back in 24 of 48 | before late edges, one replay at a time |
| the same | the same 6 inputs, with 6 orderings, after **16 minutes** and 354 replays; 13 of 14 | commit 0db7872, `--jobs 3 --max-seconds 1200` |

Two things changed between the last rows, so the gain cannot be put down to either. Three of the last result's orderings are among etcd's own heartbeats, and say nothing of the bug.
A replay of this controller takes 3 to 9 s, mostly in waiting for etcd's election and for `grace`, so the default of one replay for two cores leaves the machine idle. The guide now says so.

The bug was in the controller: the close of a switch's old connection, if it was handled late, removed the new one from the table of switches. The page showed that a link's return had no answer,
and the code gave the rest. But four of the page's six differences were etcd's members talking among themselves, and they pushed the one PORT_STATUS that mattered into a fold.
Leaving out the types of message that are ever periodic removed only one of them. So talk between two members of a store now counts as heartbeats, unless a fault touched it.

With the line mended, `winnow fixed` said so in 6 minutes: 10 of 20 replays on the old build, and none of 20 on the new. `winnow regress` and the pytest plugin each passed the
new build in 46 s and failed the old one in 10 s, with nothing in the way.

## A kind of fault, a framing and a rule of replay

By [changing.md](../RECIPES.md), with other things than its examples, in a scratch clone. The reader had by then seen `onboarding/` and `report/`, and no other code but the relay.

| Added | Seen to work |
|---|---|
| `switch-isolate`, with its recovery | the fuzzer drew and undid it, and a crash that it caused was recorded, minimized, exported and reported |
| the framing `varint` | `check` suggested it for two processes that spoke it, and then framed their talk |
| a rule that an input waits for the first answer to the one before | its test passes, and fails without it. It was not measured on the fuzzer's failures |

Only the files that the page names had to change. None of the three was kept. Two things were in the way:

- A test of the fuzzer failed for no fault of the new kind. It wanted a form of `channel-slow` or `channel-reset` that one run draws 0 to 7 times, so any change to the draws could break it. With
  higher weights for those two in that test, the rarest form comes 12 to 24 times.
- The first form of the rule made aimed inputs late. Two tests caught that, rightly, and the page now warns of it.

## The rest, as a user

`winnow demo` from the wheel took 118 s on the two cores. On a farm of `winnow up`, a night, two submissions, renaming and muting from a bug's page, and `winnow fixed` went as
[morning.md](../docs/morning.md) says. No page was wider than 390 pixels. A bug's page did not say when a result's hosts start elsewhere than in the original, though the terminal did; now it does.
