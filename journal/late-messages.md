# Late messages

**The problem.** On the etcd target, two of the four planted races hardly ever came back. Five of six such tuning traces missed every whole replay, and three searches ended
with "the whole trace missed 8 times". Yet in several, every awaited event had come in its recorded order.

On one core, Winnow gets its turn, finds a switch's answer and the store's notification both ready, and writes both. The replica then reads them in whatever order its event loop likes.
The trace has the order of the writes, which may be the very order that does *not* fail.

| Option | Why, or why not |
|---|---|
| Deliver from one connection at a time, in every run, and wait for idle in between | It would remove the luck from recordings. But it puts a wait behind every message of 400 switches, and behind heartbeats. Not built |
| Learn an edge from hits and misses | It exists, but needs a hit, and reads the same misleading order. On one trace, some 20 proposals gave no dependable lead |
| **Hold one class of messages until its burst is over** | Chosen. It needs neither the other side of the race, nor the replica or the switch, which are chance. A controller has about a dozen classes, so the search can try them all |

It is one edge, `late`, and is written in a scenario as a `settle` with a `wait` and a `then`. Three things make one:

| Made by | On tuning traces |
|---|---|
| A crash just after an answer and other news were delivered together | Whole replays of three such traces: from 0 of 15 to 5 of 12 (4, 1 and 0 of 4), with a first form of the rule |
| Equal replicas that wrote different things to an entry on the witness's path | Eight Faucet traces in which a restart had set the replicas apart: from 9 of 24 to 14 of 24. That is few, and could be chance |
| The search, for a shaky lead, or when nothing has hit | The trace with 0 of 4 above got a lead that hit 13 times in 13, and a result that came back 19 times in 20 |

## Found on the way

**A store's answer and its notification were taken for one conversation,** since both go from the same process to the same process. They come by two connections, so no edge ordered the very pair
that `stale-reply` is about. Calls to all members of a store now meet in one place too. One trace went from 0 of 3 to 4 of 4; another stayed at 0.

**The fuzzer's own orderings were dropped** when they held a switch's answer, since answers are in no wave: "holding the request holds the answer". Two crashes that a night had found went from 0 of 8 to 7 of 8
once a line's `order` became an edge like any other.

**Killing a whole replica leaves more to chance than killing one process,** such as an election in its store. Leads of `inherited-key` that did so hit about 8 times in 10, and no ordering helped. The search now
tries a shaky lead's faults on each process alone (`passes/confining.py`).

## Wrong guesses

- *Hold whatever a crashed replica had last asked for.* The sample controller's `half-handshake` needs that answer to have been read, and went from 3 of 3 to 0 of 3. The rule now asks for news that came at the same instant.
- *Order the last writer of every switch.* The latest conflict at a switch was usually in a table that the frame never used, and the rate did not move (19 of 69, with and without). Only entries on the witness's path count now.
- *One hit shows the right class.* A wrong one hits by luck as often as the lead did, and every cut then inherits it. Against the planted stand-in that spoilt 2 searches of 40. A class now needs four hits in a row first.
